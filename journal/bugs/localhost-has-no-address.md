# localhost has no address in an exported image

**Found by** an outside tester, a model.

**How it showed.** Tests that passed under podman failed under `Runc` on that container's export.

**Cause.** An engine mounts /etc/hosts, so an export's is empty.

**Fix.** The names that the image lacks are written to the sandbox's own layer, for `Qemu` too.

**Test.** `tests/sandboxes/real/test_state.py`, `test_an_exported_image_gets_its_own_names`, and `check_driver`.
