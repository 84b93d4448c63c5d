"""A snapshot has all of its sandbox or is refused, and ordinary programs run under each driver."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from rollbook.relay import bundle
from rollbook.trainers.sandboxes import (
    Caller,
    Criu,
    Docker,
    Qemu,
    Runc,
    SandboxError,
    SandboxLost,
    SnapshotMissing,
    check_driver,
    host,
    layer,
    machine_disks,
    qemu,
)
from tests.sandboxes.real.drivers import LIMITS
from tests.sandboxes.real.tour import PATIENCE_S
from tests.support.waiting import until

KIT = Path(os.environ["SANDBOX_KIT"])
CALLER, COPY = (Caller("http://rollbook.invalid/r/a", key) for key in ("first", "copy"))
UNTIL_COPIED = """
import os, time
open("ready", "w").close()
while "copy" not in open(os.environ["ROLLOUT_FILE"]).read():
    time.sleep(0.05)
"""


def only(kind):
    def mark(test):
        return pytest.mark.xdist_group(kind)(pytest.mark.parametrize("platform", [kind], indirect=True)(test))

    return mark


def run(*words, **options):
    subprocess.run([*map(str, words)], check=True, capture_output=True, **options)


@pytest.fixture
def tidy(tmp_path):
    """It ends before that folder is removed."""
    with ExitStack() as stack:
        yield stack


def own(tidy, driver):
    tidy.callback(lambda: [driver.stop(name) for name in driver.sandboxes()])
    return driver


def mounted(tidy, folder, kind, options="rw"):
    folder.mkdir()
    run("mount", "-t", kind, "-o", options, kind, folder)
    tidy.callback(run, "umount", "--lazy", folder)
    return folder


def has(driver, name, path):
    with suppress(FileNotFoundError):
        return driver.read(name, path) is not None
    return False


def printed(driver, name):
    until(lambda: driver.state(name) != "running", "its end", PATIENCE_S)
    assert driver.state(name) == 0, driver.output(name)
    return driver.output(name).decode().strip()


def saved(driver, before, after):
    driver.start("a", ["python3", "-c", before + UNTIL_COPIED + after], CALLER)
    until(lambda: has(driver, "a", "ready") or driver.state("a") != "running", "its work", PATIENCE_S)
    assert driver.state("a") == "running", driver.output("a")
    driver.snapshot("a", "s")
    driver.wait_until_restorable("s")


def test_ordinary_programs_run(driver):
    program = """
import ctypes, mmap, os, socket, zipfile
zipfile.ZipFile("a.zip", "w").write("given")
socket.gethostbyname(socket.gethostname())
page = mmap.mmap(-1, 4096, prot=7)
page.write(bytes.fromhex("f30fb8c0 f20f38f1c0 c3"))  # POPCNT, and CRC32 of SSE4.2.
ctypes.CFUNCTYPE(None)(ctypes.addressof(ctypes.c_char.from_buffer(page)))()
open("/dev/stdout", "a").write("passed")
os.setuid(1000)
open("/dev/shm/mine", "w")
"""
    driver.start("a", ["python3", "-c", program], CALLER, files={"given": b""})
    assert printed(driver, "a") == "passed"


@pytest.mark.parametrize("kind", [Runc, Criu])
def test_a_layer_is_whole_in_a_directory_that_stores_no_attributes(kind, tidy, tmp_path):
    driver = own(tidy, kind(mounted(tidy, tmp_path / "boxes", "ramfs"), KIT / "image", limits=LIMITS))
    before = """
import os, shutil, socket
if not os.path.exists("ready"):
    shutil.rmtree("/usr/share/python3"), os.mkdir("/usr/share/python3"), os.remove("/usr/bin/tac")
    open("file", "w").close(), os.setxattr("file", "user.a", b"b"), os.link("file", "link")
    os.chown("file", 12, 34), os.utime("file", ns=(5, 6))
    server = socket.socket(socket.AF_UNIX)
    server.bind("a socket"), server.listen()
"""
    after = """
file = os.stat("file")
print(os.listdir("/usr/share/python3"), os.path.exists("/usr/bin/tac"), os.getxattr("link", "user.a"))
print(file.st_nlink, file.st_uid, file.st_gid, file.st_mtime_ns, oct(os.stat("a socket").st_mode >> 12))
"""
    saved(driver, before, after)
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "[] False b'b'\n2 12 34 6 0o14"


@only("runc")
def test_a_layer_that_was_saved_as_a_folder_is_restored(driver):
    saved(driver, "import os\nprint(os.path.exists('ready'), flush=True)", "")
    folder = driver.directory / "snapshots/s"
    (folder / "disk.tar").unlink(), (folder / "sockets").unlink()
    host.copy(driver.directory / "sandboxes/a/layer/upper", folder / "disk")
    (folder / "launch.json").write_text(
        json.dumps(json.loads((folder / "launch.json").read_text()) | {"version": 1})
    )
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "False\nTrue"


@only("runc")
def test_a_path_that_could_not_be_restored_is_not_saved(driver):
    deep = "import os\nfor _ in range(30): os.mkdir('x' * 200), os.chdir('x' * 200)\nos.chdir('/work')"
    with pytest.raises(SandboxError, match="a path of over"):
        saved(driver, deep, "")
    assert (driver.snapshots(), driver.state("a")) == ([], "running")


@pytest.mark.parametrize("kind", [Runc, Criu])
def test_a_container_that_has_run_out_of_inodes_is_restored(kind, tidy, tmp_path):
    driver = own(tidy, kind(tmp_path / "boxes", KIT / "image", limits=LIMITS))
    before = """
import contextlib, itertools, os
if not os.path.exists("last"):
    open("last", "w").close(), os.mkdir("many")
    with contextlib.suppress(OSError):
        for number in itertools.count():
            open(f"many/{number}", "w").close()
    print(number, flush=True), os.link("last", "ready")
"""
    saved(driver, before, "print(len(os.listdir('many')), flush=True), os.remove('many/0')")
    driver.restore("b", "s", COPY)
    made, kept = printed(driver, "b").split()
    assert made == kept


@only("podman")
def test_an_edit_of_etc_hosts_is_kept(driver):
    before = "import os\nif not os.path.exists('ready'): print('10.1.2.3 db', file=open('/etc/hosts', 'a'))"
    saved(driver, before, "print('10.1.2.3 db' in open('/etc/hosts').read())")
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "True"


@only("podman")
def test_edits_of_the_engines_files_outlast_two_restores_and_its_own_lines_are_new(driver):
    edits = r"""
if [ ! -e ready ]; then
    echo '10.1.2.3 db # $(x) * \q' >>/etc/hosts; echo 'search  example.invalid' >/etc/resolv.conf; : >ready
fi
cat /etc/hosts /etc/resolv.conf >seen
cat /etc/hostname >name; echo started; exec sleep 600
"""
    driver.start("a", ["sh", "-c", edits], COPY)
    names = []
    for starts, (name, copy) in enumerate(["ab", "bc", "cd"], 1):
        until(lambda name=name, starts=starts: driver.output(name).count(b"started") == starts, "its start")
        seen = driver.read(name, "seen").decode()
        assert seen.count("10.1.2.3 db # $(x) * \\q\n") == 1
        assert seen.endswith("\nsearch  example.invalid\n")
        assert not any(each in seen for each in names)
        names.append(driver.read(name, "name").decode().strip())
        driver.snapshot(name, name)
        driver.restore(copy, name, COPY)


@only("podman")
def test_a_read_only_resolv_conf_that_has_changed_outside_stops_no_restore(driver, tmp_path, monkeypatch):
    (mounted_file := tmp_path / "resolv.conf").write_text("search first.invalid\n")
    monkeypatch.setattr(
        driver, "_options", [*driver._options, f"--volume={mounted_file}:/etc/resolv.conf:ro"]
    )
    driver.start("a", ["sh", "-c", "cat /etc/resolv.conf; exec sleep 600"], COPY)
    until(lambda: driver.output("a"), "its start")
    mounted_file.write_text("search second.invalid\n")
    driver.snapshot("a", "s")
    driver.restore("b", "s", COPY)
    until(lambda: b"second" in driver.output("b"), "its start")


@only("podman")
def test_an_edit_of_etc_hosts_just_before_the_commit_is_kept(driver, monkeypatch):
    script = "until [ -e go ]; do sleep .1; done; [ -e ready ] || echo 10.1.2.3 db >>/etc/hosts; : >ready"
    driver.start("a", ["sh", "-c", f"{script}; cat /etc/hosts; echo started; exec sleep 600"], COPY)
    commit = driver._commit

    def late(name, image):
        driver._run("exec", "rollbook-sandbox-a", "touch", "go")
        until(lambda: b"started" in driver.output("a"), "the edit")
        commit(name, image)

    monkeypatch.setattr(driver, "_commit", late)
    driver.snapshot("a", "s")
    driver.restore("b", "s", COPY)
    until(lambda: driver.output("b").count(b"started") == 2, "its start")
    assert driver.output("b").count(b"10.1.2.3 db") == 2


@only("podman")
def test_a_sandbox_that_has_no_room_for_a_process_is_saved_with_its_edits(driver):
    before = """
import os, threading, time
if not os.path.exists("ready"):
    print("10.1.2.3 db", file=open("/etc/hosts", "a"), flush=True)
    try:
        while True:
            threading.Thread(target=time.sleep, args=[600], daemon=True).start()
    except RuntimeError:
        pass
"""
    saved(driver, before, "print('10.1.2.3 db' in open('/etc/hosts').read())")
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "True"


@only("runc")
def test_a_command_whose_output_meets_a_full_disk_is_told(driver):
    fill = "cat /dev/zero >full; sync; cat /dev/zero >>full"
    driver.start("a", ["sh", "-c", f"{fill}; head -c 4000000 /dev/zero || exit 7"], COPY)
    until(lambda: driver.state("a") != "running", "its end", PATIENCE_S)
    assert driver.state("a") == 7


def test_output_is_kept_through_a_snapshot(driver):
    saved(driver, "print('first', flush=True)", "print('second', file=open('/dev/stderr', 'a'), flush=True)")
    driver.restore("b", "s", COPY)
    words = printed(driver, "b").split()
    assert (words[0], words[-1]) == ("first", "second")


def test_the_clients_find_their_new_caller_though_the_file_is_held_open(driver):
    program = """
import os, time
relay = {"__name__": "relay"}
exec(open("relay.py").read(), relay)
(held := open(path := os.environ["ROLLOUT_FILE"])).read()
open("ready", "w").close()
while (caller := relay["CallerFile"](path, "").read()).key != "copy":
    time.sleep(0.05)
print(caller.moved)
"""
    driver.start("a", ["python3", "-c", program], CALLER, files={"relay.py": bundle.source().encode()})
    until(lambda: has(driver, "a", "ready"), "its work", PATIENCE_S)
    driver.snapshot("a", "s")
    driver.wait_until_restorable("s")
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == str(driver.keeps_memory)


@only("criu")
@pytest.mark.parametrize("hook", ["kill -9 $PPID", "exit 1"])
def test_a_sandbox_runs_on_after_a_failed_snapshot_only_if_criu_has_given_it_back(driver, monkeypatch, hook):
    """The hook that packs the disk is CRIU's own child."""
    saved(driver, "", "")
    with monkeypatch.context() as patch, pytest.raises(SandboxError):
        patch.setattr(layer, "packing", lambda *_: ["sh", "-c", hook])
        driver.snapshot("a", "failed")
    if hook == "exit 1":
        driver.snapshot("a", "next")
        assert driver.state("a") == "running"
    else:
        until(lambda: driver.state("a") != "running", "its end", PATIENCE_S)
        assert driver.state("a") == "lost"


@only("criu")
def test_files_that_are_open_by_a_name_that_is_gone_are_kept(driver):
    before = """
import multiprocessing, os
lock = multiprocessing.get_context("spawn").Lock()
lock.acquire()
file = open("first", "w")
os.link("first", "second"), os.remove("first")
"""
    after = """
print("kept", file=file, flush=True)
print(lock.acquire(False), open("second").read(), sorted(os.listdir()))
"""
    saved(driver, before, after)
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "False kept\n ['ready', 'second']"


@only("criu")
@pytest.mark.parametrize("folder", ["/work/a/b", "/tmp/a"])
def test_a_watch_on_a_folder_is_kept(driver, folder):
    before = f"""
import ctypes, os
os.makedirs(folder := {folder!r})
watch = ctypes.CDLL(None).inotify_init()
ctypes.CDLL(None).inotify_add_watch(watch, folder.encode(), 0x100)  # IN_CREATE
"""
    saved(driver, before, "open(folder + '/new', 'w')\nprint(b'new' in os.read(watch, 99))")
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "True"


def test_an_exported_image_gets_its_own_names(tidy, tmp_path):
    (image := tmp_path / "image").mkdir()
    (upper := tmp_path / "upper/etc").mkdir(parents=True)
    (upper / "hosts").write_text("10.1.2.3 database")
    run("mount", "-t", "overlay", "-o", f"lowerdir={upper.parent}:{KIT / 'image'}", "overlay", image)
    tidy.callback(run, "umount", "--lazy", image)
    driver = own(tidy, Runc(tmp_path / "boxes", image, limits=LIMITS))
    program = "from socket import *\nprint(*map(gethostbyname, ['localhost', gethostname(), 'database']))"
    driver.start("a", ["python3", "-c", program], CALLER)
    assert printed(driver, "a") == "127.0.0.1 127.0.0.1 10.1.2.3"


@pytest.mark.parametrize("then", ["exit 0", "sleep 600"])
def test_a_container_whose_writes_met_a_full_disk_is_neither_judged_nor_saved(tidy, tmp_path, then):
    disk = mounted(tidy, tmp_path / "disk", "tmpfs", "size=8m")
    driver = own(tidy, Runc(disk, KIT / "image", limits=LIMITS))
    driver.start(
        "a",
        ["sh", "-c", f"head -c 12M /dev/urandom >data; sync -f data; touch /dev/shm/done; {then}"],
        CALLER,
    )
    if then != "exit 0":
        until(Path(f"/proc/{driver.pid('a')}/root/dev/shm/done").exists, "its writes", PATIENCE_S)
        run("mount", "-o", "remount,size=64m", disk)
        with pytest.raises(SandboxLost):
            driver.snapshot("a", "s")
    until(lambda: driver.state("a") != "running", "its end", PATIENCE_S)
    assert (driver.sandboxes(), driver.snapshots()) == ({"a": "lost"}, [])
    run("mount", "-o", "remount,size=64m", disk)


def variant(driver, *options, image=None, program=None):
    made = Docker(image or driver.image, program=program or driver._program)
    made._options = [*driver._options, *options]
    return made


def changed_image(driver, name, change, script="true"):
    driver.start("source", ["sh", "-c", script + " && rm -r /.rollbook/output"], CALLER)
    printed(driver, "source")
    driver._run("commit", f"--change={change}", "rollbook-sandbox-source", name)
    driver.stop("source")
    return name


@only("podman")
def test_a_mount_that_no_snapshot_would_have_is_refused(driver, tmp_path):
    with_volume = variant(driver, image=changed_image(driver, "localhost/volume", "VOLUME /data"))
    options = f"--volume={tmp_path}:/data", "--volume=/data", "--tmpfs=/data", "--mount=type=tmpfs,dst=/data"
    for each in with_volume, *(variant(driver, option) for option in options):
        with pytest.raises(ValueError, match="mounts: /data"):
            each.start("a", ["true"], CALLER)
        assert driver.sandboxes() == {}
    variant(driver, f"--volume={tmp_path}:/data:ro").start("a", ["ls", "/data"], CALLER)
    assert printed(driver, "a") == ""


@only("podman")
def test_the_check_fails_a_driver_that_loses_a_volume(driver, monkeypatch):
    monkeypatch.setattr("rollbook.trainers.sandboxes.docker._WRITABLE_MOUNTS", "{{if false}}{{end}}")
    with pytest.raises(AssertionError, match="each mount"):
        check_driver(variant(driver, "--volume=/data"))


@only("podman")
@pytest.mark.parametrize(("user", "ids"), [("someone", "4321:99"), ("77:root", "77:0")])
def test_an_images_user_owns_its_files_on_an_engine_that_keeps_an_archives_owners(driver, user, ids):
    as_docker = """
import os, sys
podman, words = %r, sys.argv[1:]
if words[0] == "cp" and words[-2] == "-":
    assert "--archive" not in words, "Docker looks the user up on its host."
    words.insert(1, "--archive=false")
os.execvp(podman[0], podman + words)
"""
    image = changed_image(
        driver, "localhost/user", f"USER {user}", "echo someone:x:4321:99::/tmp:/bin/sh >>/etc/passwd"
    )
    engine = variant(driver, image=image, program=[sys.executable, "-S", "-c", as_docker % driver._program])
    engine.start(
        "a", ["sh", "-c", "touch new a/new && stat -c %u:%g a/given"], CALLER, files={"a/given": b""}
    )
    assert printed(engine, "a") == ids


def machine_with(tmp_path, requests):
    run("cp", "-a", "--sparse=always", KIT / "machine", machine := tmp_path / "machine")
    run("debugfs", "-w", "-f", "-", machine / "root.img", input=requests.encode())
    return machine


@pytest.mark.xdist_group("qemu")
def test_a_machines_files_are_read_as_it_sees_them(tidy, tmp_path, monkeypatch):
    (source := tmp_path / "source").write_text("the image's")
    writes = "".join(f"write {source} {name}\n" for name in ("kept", "removed"))
    folders = "".join(
        f"mkdir {at}\ncd {at}\n{writes}" for at in ("/work", "/work/again", "/work/gone", "/work/left")
    )
    machine = machine_with(tmp_path, folders + "rm /etc/hosts\n")
    driver = own(tidy, Qemu(tmp_path / "boxes", machine, limits=LIMITS))
    script = "rm -r removed again gone; mkdir again; head -c 2M /dev/zero; cat /etc/hosts"
    driver.start("a", ["sh", "-c", script], CALLER)
    monkeypatch.setattr(machine_disks, "MOST_READ_BYTES", 2**20)
    assert printed(driver, "a").strip("\0") == "127.0.0.1 localhost sandbox"
    assert [driver.read("a", path) for path in ("kept", "left/kept")] == 2 * [b"the image's"]
    assert not any(has(driver, "a", path) for path in ("removed", "again/kept", "gone/kept", "left", "never"))


@pytest.mark.xdist_group("qemu")
def test_a_machine_goes_on_with_the_image_that_it_started_on_or_not_at_all(tidy, tmp_path):
    machine = machine_with(tmp_path, "")
    saved(
        own(tidy, first := Qemu(tmp_path / "boxes", machine, limits=LIMITS)),
        "",
        "print(open('/etc/group').read())",
    )
    first.stop("a")
    (machine / "root.img").unlink()
    run("mke2fs", "-q", "-t", "ext4", "-O", "^has_journal", machine / "root.img", "200M")
    (driver := Qemu(first.directory, machine)).restore("b", "s", COPY)
    assert printed(driver, "b") == "root:x:0:"
    driver.stop("b")
    (kept,) = (driver.directory / "images").iterdir()
    kept.rename(aside := tmp_path / "aside")
    with pytest.raises(SnapshotMissing, match="another build"):
        driver.restore("c", "s", COPY)
    aside.rename(kept)
    driver.delete("s")
    assert not [*(Qemu(first.directory, machine).directory / "images").iterdir()]


@only("qemu")
def test_a_machine_that_was_saved_with_no_processor_or_image_named_is_restored(driver, monkeypatch):
    monkeypatch.setattr("rollbook.trainers.sandboxes.qemu._PROCESSOR", "qemu64")
    saved(driver, "", "print('sse4_2' in open('/proc/cpuinfo').read())")
    monkeypatch.undo()
    (driver.directory / "snapshots/s/image").unlink()
    (driver.directory / "snapshots/s/hardware").write_text("[256, 1]")
    driver.restore("b", "s", COPY)
    assert printed(driver, "b") == "False"


@only("qemu")
def test_a_machine_that_was_saved_with_no_image_named_is_refused_on_another_build(driver, tmp_path):
    saved(driver, "", "")
    (driver.directory / "snapshots/s/image").unlink()
    (other := tmp_path / "machine").mkdir()
    for part in "vmlinuz", "initrd.gz", "root.img":
        run("cp", "--sparse=always", KIT / "machine" / part, other)
    run("tune2fs", "-f", "-U", "random", other / "root.img")
    with pytest.raises(SnapshotMissing, match="another build"):
        Qemu(driver.directory, other, limits=LIMITS).restore("b", "s", COPY)


@pytest.mark.xdist_group("qemu")
def test_a_machine_under_qemu_10_goes_on_once_a_full_disk_has_room(tidy, tmp_path, monkeypatch):
    (wrapper := tmp_path / "qemu-system-x86_64").write_text(f"""#!/bin/bash
[[ $1 == -help ]] && exec echo "-run-with [user=uid:gid]"
[[ $* == *-runas* ]] && exit 1
words=("${{@/#-run-with/-runas}}")
exec {shutil.which("qemu-system-x86_64")} "${{words[@]/#user=/}}"
""")
    if b"\n-runas " in host.run("qemu-system-x86_64", "-help"):
        wrapper.chmod(0o755)
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    disk = mounted(tidy, tmp_path / "disk", "tmpfs", "size=4m")
    driver = own(tidy, Qemu(disk, KIT / "machine", limits=LIMITS))
    driver.start("a", ["sh", "-c", "head -c 6M /dev/zero >data && wc -c <data"], CALLER)

    def is_paused():
        with qemu._monitor(disk / "sandboxes/a") as monitor:
            return monitor.ask("query-status")["status"] == "io-error"

    until(is_paused, "the disk to fill", PATIENCE_S)
    run("mount", "-o", "remount,size=64m", disk)
    assert printed(driver, "a") == str(6 << 20)
