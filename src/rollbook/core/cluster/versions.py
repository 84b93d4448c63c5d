"""Each model's weights, in the run's record and in a checkpoint's.

A record's own `weight_version` and `served_as` are the only trained model's, whatever that is called. So the
policy keeps them when a cluster gets tables or loses them. Each named model also has an entry in `models`.
"""

from msgspec.structs import replace

from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.run import Change, Checkpoint, Rolling, Run, obeying
from rollbook.core.models import DEFAULT, ONLY, Role, request_for
from rollbook.core.weights import Opening, Weights


def weights_of(record: Run | Checkpoint, role: Role) -> Weights:
    if role == ONLY or (role.only and role.name not in record.models and not _is_named(record)):
        return Weights(record.weight_version, record.served_as, only=True)
    return record.models.get(role.name) or Weights()


def by_name(record: Run | Checkpoint) -> dict[str, str | None]:
    """The versions that have been set."""
    named = {name: each.version for name, each in record.models.items()}
    return (
        named if _is_named(record) or not record.weight_version else named | {DEFAULT: record.weight_version}
    )


def under(run: Run, policy: Role | None) -> Run:
    """The run as it is shown and checkpointed, where `policy` is now the only trained model, if one is.

    The record itself changes only when weights are set, since workers with the former file may still run.
    """
    now = weights_of(run, policy) if policy else Weights()
    if now.only:
        return run
    own = policy and policy.name
    models = {name: replace(each, only=name == own) for name, each in run.models.items()}
    return replace(run, weight_version=now.version, served_as=now.served_as, models=models)


def _is_named(record: Run | Checkpoint) -> bool:
    return any(each.only for each in record.models.values())


def opening_of(roll: Rolling, role: Role) -> Opening:
    engines = roll.engine_versions if role.name == DEFAULT else roll.named_versions.get(role.name, ())
    return Opening(roll.checkpoint.id, weights_of(roll.checkpoint, role).version, engines)


def set_weights(
    run: Run,
    version: str,
    request_id: str | None,
    role: Role = ONLY,
    served_as: str | None = None,
    after: int | None = None,
) -> Change | None:
    """With no `served_as` the name stays, and an empty one takes it away."""
    before, guard = weights_of(run, role), Guard("weights", request_for(role.name, request_id), after)
    wanted = Weights(version, before.served_as if served_as is None else served_as or None, role.only)
    models = {name: each for name, each in run.models.items() if name != role.name}
    if role.only:
        models = {
            name: replace(each, only=False) for name, each in models.items() if role != ONLY or not each.only
        }
        run = replace(run, weight_version=version, served_as=wanted.served_as)
    elif role.trained or before.only:
        models = {name: replace(each, only=False) for name, each in models.items()}
        run = replace(run, weight_version=None, served_as=None)
    models |= {} if role == ONLY else {role.name: wanted}
    return obeying(run, guard, Change(replace(run, models=models)))


def note_labelled(run: Run, role: Role) -> Change | None:
    return None if role.name in run.labelled else Change(replace(run, labelled=(*run.labelled, role.name)))
