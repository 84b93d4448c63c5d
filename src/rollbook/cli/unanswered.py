"""A command's unanswered requests are kept in files, since their repeats come from another process."""

import fcntl
import logging
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from rollbook.client.unanswered import BEGINNING, Request, Unanswered, new_id
from rollbook.system import durable, paths

KEPT_S = 3600.0
"""Far longer than a request stays on its way. After it, an equal command is a new request."""
COMMIT_KEPT_S = 2 * 86400.0
"""Longer than any attempt stays open."""


class UnansweredFiles(Unanswered):
    def __init__(self, token: str) -> None:
        """The token stands for the cluster, by whichever workers it is reached."""
        super().__init__()
        state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        cluster = sha256(f"unanswered {token}".encode()).hexdigest()[:16]
        self._folder = Path(state, "rollbook", "unanswered", cluster)
        self._files: dict[Request, Path] = {}

    def about(self, subject: str) -> list[Request]:
        return super().about(subject) + self._read(_stem(subject))

    def _read(self, stem: str) -> list[Request]:
        files, found = list[Path](), list[Request]()
        with suppress(OSError):  # Then `keep` has said that it kept nothing.
            files = sorted(paths.inside(self._folder, f"{stem}.*.json"))
        for file in (each for each in files if not _is_locked(each)):
            try:
                request = msgspec.json.decode(file.read_bytes(), type=Request)
                age_s = time.time() - file.stat().st_mtime
            except FileNotFoundError:  # Another command has taken it.
                continue
            except (OSError, msgspec.DecodeError) as error:
                raise ValueError(f"Cannot read the unanswered request in {file}: {error}") from error
            self._files[request] = file
            if age_s < (COMMIT_KEPT_S if request.verb in ("commit", "begun") else KEPT_S):
                found.append(request)
            else:
                self.take(request)
        return found

    @contextmanager
    def sending(self, request: Request) -> Iterator[Request]:
        """A commit is in a file meanwhile, since this command may be killed.

        A first try's counts only after that, or it would reach the commands of a cluster with the same token.
        """
        with ExitStack() as stack:
            if request.verb == "commit":
                with suppress(OSError):  # `keep` says so, if it comes to matter.
                    spare = msgspec.structs.replace(request, found=dict(request.found))
                    file = self._new_file(spare)
                    self._write(spare, draft := file.with_suffix(".draft"))
                    held = stack.enter_context(draft.open("r+b"))
                    stack.callback(self.take, spare)
                    if not request.repeated:
                        fcntl.flock(held, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    self._files[spare] = draft.rename(file)
                    durable.sync_directory(self._folder)
            yield stack.enter_context(super().sending(request))

    def keep(self, request: Request) -> None:
        if request.subject.startswith(BEGINNING):  # Its script may use the attempt, so no other may abort it.
            super().keep(request)
            return
        try:
            self._write(request, self._new_file(request))
        except OSError as error:
            lost = f" It had {msgspec.json.encode(request.arguments).decode()}" * (request.verb == "commit")
            logging.getLogger("rollbook").warning(
                "Cannot keep this request (%s), so a repeat will know nothing of it.%s", error, lost
            )

    def _new_file(self, request: Request) -> Path:
        return self._folder / f"{_stem(request.subject)}.{time.time_ns()}-{new_id()}.json"

    def _write(self, request: Request, file: Path) -> None:
        if request.verb == "commit" and "epoch" not in request.found:  # A later attempt may find this file.
            request.found["unsent"] = True
        durable.make_directory(self._folder)
        durable.write_private(file, msgspec.json.encode(request))
        self._files[request] = file

    def take(self, request: Request) -> bool:
        try:
            self._files.pop(request).unlink()
        except (KeyError, FileNotFoundError):
            return super().take(request)
        return True


def _is_locked(file: Path) -> bool:
    try:
        with file.open("rb") as opened:
            fcntl.flock(opened, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def _stem(subject: str) -> str:
    return sha256(subject.encode(errors="replace")).hexdigest()[:16]
