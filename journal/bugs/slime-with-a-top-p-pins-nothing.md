# slime with a top-p pins nothing

**Found by** an outside tester, a model.

**How it showed.** Replies drawn with the agent's own penalty and no top-p were trained on, with empty masks.

**Cause.** With a top-p, slime asks for masks in `custom_params`. A pin would drop those, so none was made. The tests' stand-in left them out.

**Fix.** The adapter takes that one request out, since the cluster records masks by itself. The stand-in sends it.

**Cost.** None.

**Test.** `tests/trainers/test_slime.py`, `test_a_top_p_is_pinned_whatever_the_agent_sends`.
