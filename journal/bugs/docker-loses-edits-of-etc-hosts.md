# `Docker` lost a sandbox's edits of `/etc/hosts`

**Found by** an outside tester, a model.

**How it showed.** A name that the agent had added had no address after a restore.

**Cause.** The engine mounts that file and `/etc/resolv.conf`, and a commit leaves mounts out.

**Fix.** Each snapshot [copies them into the layer](../sandbox-state.md#the-files-that-an-engine-mounts).

**Test.** `sandboxes/real/test_state.py`: `test_an_edit_of_etc_hosts_is_kept` and the two after it. They ran on podman, and not on Docker's own engine.
