"""What an operator does: install, configure, read the log, ask the doctor."""

import contextlib
import json
import os
import resource
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import pytest

import harrow
from harrow.command import find_program

from .support import PATIENCE_SECONDS, eventually, request, run_command, strip

BUILD = Path(find_program()).resolve().parent
LOG_LIMIT = 16 << 20


@pytest.fixture(scope="module")
def five():
    with harrow.LocalCluster(nodes=5, memory="64MiB", tls=True) as cluster:
        yield cluster


@pytest.fixture
def configure(five, tmp_path, request):
    """Writes the configuration of a sixth node, at an address of this test's own."""
    ip, port = five.addresses[0].split(":")
    number = request.session.items.index(request.node) % 200

    def write(**changes):
        settings = {
            "id": f"extra{number}",
            "address": f"{ip.rsplit('.', 1)[0]}.{10 + number}:{port}",
            "voters": five.addresses,
            "data": str(tmp_path / "data"),
            "memory": "64MiB",
            "rejoin": True,
            "certificates": str(five.directory),
        } | changes
        lines = [f"{name.replace('_', '-')} = {json.dumps(to)}\n" for name, to in settings.items()]
        (tmp_path / "harrow.toml").write_text("".join(lines))
        return tmp_path / "harrow.toml"

    return write


def run(*command, **options):
    return subprocess.run(
        list(map(str, command)), capture_output=True, text=True, timeout=PATIENCE_SECONDS, **options
    )


def faults(done):
    """The doctor's, each as one text."""
    findings = json.loads(done.stdout)["findings"]
    found = [" ".join(finding.values()) for finding in findings if finding["health"] == "fault"]
    assert done.returncode == (1 if found else 0)
    return found


def diagnose(config, program=None, **options):
    return faults(run(program or find_program(), "doctor", "--config", config, "--json", **options))


def test_an_installed_program_has_a_sound_unit_and_reads_the_sample_configuration(tmp_path):
    assert run("cmake", "--install", BUILD, "--prefix", tmp_path).returncode == 0
    program, unit = tmp_path / "bin/harrow", tmp_path / "lib/systemd/system/harrow.service"
    assert "(format " in run(program, "--version").stdout
    assert f"ExecStart={program} node" in unit.read_text()
    sample = tmp_path / "share/harrow/harrow.toml"
    done = run(
        program,
        "doctor",
        "--config",
        sample,
        "--address",
        "127.0.0.1",
        "--voters",
        "127.0.0.1:1",
        "--data",
        tmp_path,
    )
    assert "the cap is 200" in done.stdout
    if shutil.which("systemd-analyze"):
        verdict = run("systemd-analyze", "verify", unit)
        assert (verdict.returncode, verdict.stderr) == (0, "")


def test_a_node_joins_from_one_file_and_logs_json_with_node_and_job(five, configure, tmp_path):
    log = tmp_path / "log"
    config = configure(log_format="json", log=str(log), memory="1GiB")
    command = [find_program(), "node", "--config", config, "--id", "sixth", "--memory", "64MiB"]

    def find_it():
        nodes = json.loads(run_command("nodes", "--config", config, "--json").stdout)["nodes"]
        return next((node for node in nodes if node["id"] == "sixth" and node["alive"]), None)

    with subprocess.Popen(command) as process:
        try:
            node = eventually(find_it)
            assert node["memory"] == 64 << 20
            strip(3, 4).save(tmp_path, "strip")
            where = ("--config", config, "--address", node["address"])
            job = json.loads(run_command("submit", tmp_path / "strip.npz", *where, "--json").stdout)
            assert run_command("drain", "sixth", "--config", config).returncode == 0
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode == 0
    lines = [json.loads(line) for line in log.read_text().splitlines()]
    assert all(line["node"] == "sixth" and datetime.fromisoformat(line["time"]) for line in lines)
    assert any(line.get("job") == job["id"] and "accepted" in line["message"] for line in lines)


def test_a_full_log_takes_the_place_of_the_previous_one_while_the_node_runs(configure, tmp_path):
    log, previous = tmp_path / "log", tmp_path / "log.previous"
    log.write_text("an earlier run\n")
    previous.write_text("the oldest\n")
    config = configure(id="talker", log=str(log))
    with subprocess.Popen([find_program(), "node", "--config", config]) as process:
        try:
            eventually(lambda: "started at" in log.read_text())
            eventually(lambda: run_command("drain", "talker", "--config", config).returncode == 0)
            assert previous.read_text() == "the oldest\n"
            with log.open("a") as file:
                file.write("x" * LOG_LIMIT + "\n")
            # The node looks once a minute, and whenever it is woken.
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
            process.send_signal(signal.SIGCONT)
            eventually(lambda: previous.stat().st_size > LOG_LIMIT)
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode == 0
    assert previous.read_text().startswith("an earlier run\n")
    assert "started at" in previous.read_text()
    assert "stopping" in log.read_text()
    assert log.stat().st_size < LOG_LIMIT


def test_a_full_log_of_etcd_is_emptied(five):
    (log,) = Path(five.layout["nodes"][0]["log"]).parent.glob("**/etcd.log")
    with log.open("a") as file:
        file.write("x" * LOG_LIMIT + "\n")
    eventually(lambda: log.stat().st_size < LOG_LIMIT)


def test_commands_keep_to_the_cluster_of_the_files_data(five, configure):
    """One of its `voters` may serve another by now, with the same certificates."""
    own = configure(data=five.layout["nodes"][0]["data"])
    assert run_command("jobs", "--config", own).returncode == 0
    with harrow.LocalCluster(nodes=5, memory="64MiB") as other:
        moved = configure(data=other.layout["nodes"][0]["data"])
        done = run_command("jobs", "--config", moved, "--patience", 1)
    assert done.returncode == 3 and "different clusters" in done.stderr


@pytest.fixture
def moved(five, configure):
    """The address of a node that has the five's certificates, and a cluster of its own."""
    address = five.addresses[0].rsplit(".", 1)[0] + ".250:" + five.addresses[0].split(":")[1]
    alone = configure(id="moved", address=address, voters=[address], rejoin=False)
    with subprocess.Popen([find_program(), "node", "--config", alone]) as process:
        try:
            eventually(lambda: run_command("nodes", "--config", alone).returncode == 0)
            yield address
        finally:
            process.terminate()


def test_or_else_to_that_of_most_of_their_addresses(five, moved, configure, tmp_path):
    config = configure(voters=[moved, *five.addresses[:3]], data=str(tmp_path / "none"))
    for _ in range(20):
        assert "moved" not in run_command("nodes", "--config", config).stdout


@pytest.mark.parametrize("command", ["jobs", "recover", "doctor"])
def test_nor_do_they_go_by_the_data_of_a_host_that_has_moved(five, moved, configure, command):
    """It has its new cluster's `data` at the place that the old cluster's file names."""
    config = configure(id="moved", address=moved, voters=[moved, *five.addresses[:4]])
    done = run_command(command, "--config", config)
    assert done.returncode != 0
    assert "`data` and `voters` belong to different clusters" in done.stdout + done.stderr


def test_if_the_file_fits_both_they_go_by_the_data_but_recover_stops(five, moved, configure):
    config = configure(
        voters=[moved], contacts=five.addresses, data=five.layout["nodes"][0]["data"]
    )
    done = run_command("nodes", "--config", config)
    assert done.returncode == 0 and "moved" not in done.stdout
    assert "fits different clusters" in run_command("recover", "--config", config).stderr


def test_but_one_contact_that_has_moved_does_not_outweigh_the_voters(five, moved, configure):
    config = configure(id="moved", address=moved, voters=five.addresses, contacts=[moved])
    done = run_command("nodes", "--config", config)
    assert done.returncode == 3 and "different clusters" in done.stderr


def test_nor_do_more_of_them_than_there_are_voters(five, configure):
    """Here the five are the cluster that the contacts have moved to."""
    ip, port = five.addresses[0].split(":")
    founders = [f"{ip.rsplit('.', 1)[0]}.{number}:{port}" for number in (251, 252, 253)]
    with contextlib.ExitStack() as nodes:
        for number, address in enumerate(founders):
            config = configure(
                id=f"founder{number}", address=address, voters=founders, rejoin=False
            )
            config = config.rename(config.with_suffix(f".{number}"))
            data = ("--data", f"{config}.data")
            node = subprocess.Popen([find_program(), "node", "--config", config, *data])
            nodes.enter_context(node)
            nodes.callback(node.terminate)
        where = ("--config", config, "--patience", 1)
        eventually(lambda: run_command("nodes", *where).stdout.count("founder") == 3)
        data = five.layout["nodes"][0]["data"]
        config = configure(voters=founders, contacts=five.addresses, data=data)
        done = run_command("nodes", "--config", config)
    assert done.returncode == 3 and "different clusters" in done.stderr


@pytest.mark.parametrize("pinned", [False, True])
def test_and_so_does_the_python_client(five, moved, pinned):
    access = {"token": five.token, "ca_file": Path(five.directory, "ca.pem"), "pinned": pinned}
    for _ in range(20):
        with harrow.connect([moved, *five.addresses[:2]], **access) as client:
            assert "moved" not in [node.id for node in client.nodes()]


def test_also_from_many_threads_at_once(five, moved):
    access = {"token": five.token, "ca_file": Path(five.directory, "ca.pem"), "pinned": True}
    with ThreadPoolExecutor(8) as pool:
        for _ in range(30):
            with harrow.connect([moved, *five.addresses[:2]], **access) as client:
                list(pool.map(lambda _, client=client: client.nodes(), range(8)))


OFF = [f"127.0.0.{i}:1" for i in range(2, 6)]


def test_even_if_those_are_all_off(moved, configure, tmp_path):
    config = configure(voters=[moved, *OFF], data=str(tmp_path / "none"))
    assert "moved" not in run_command("nodes", "--config", config, "--patience", 1).stdout


@pytest.mark.xfail(strict=True, reason="a known issue: see N752")
def test_and_if_addresses_are_all_that_is_known_of_the_cluster(moved, configure, tmp_path):
    config = configure(data=str(tmp_path / "none"))
    where = ("--config", config, "--address", ",".join([moved, *OFF]), "--patience", 1)
    assert "moved" not in run_command("nodes", *where).stdout


def test_a_command_believes_the_one_contact_that_is_on(five, configure, tmp_path):
    config = configure(voters=OFF, contacts=five.addresses[:1], data=str(tmp_path / "none"))
    assert run_command("nodes", "--config", config).returncode == 0


def test_commands_find_a_cluster_by_its_contacts_once_its_founders_have_gone(five, configure):
    config = configure(voters=[f"127.0.0.{i}:1" for i in range(2, 7)], contacts=five.addresses)
    assert run_command("nodes", "--config", config).returncode == 0
    assert "quorum" in run_command("recover", "--config", config).stderr
    elsewhere = ("--address", "127.0.0.2:1", "--patience", "1")
    assert run_command("nodes", "--config", config, *elsewhere).returncode == 3
    assert run_command("nodes", "--config", configure(contacts=[])).returncode == 0


def test_recover_and_the_doctor_do_not_take_another_clusters_ledger_for_theirs(
    five, moved, configure, tmp_path
):
    def recover(config, *more):
        done = run_command("recover", "--config", config, *more)
        assert done.returncode == 2
        return done.stderr

    first, no_data = five.layout["nodes"][0], {"data": str(tmp_path / "none")}
    others_off = [moved, *(f"127.0.0.{i}:1" for i in range(2, 6))]
    config = configure(voters=others_off, id=first["id"], data=first["data"])
    assert "none of the 0 nodes" in recover(config)
    eventually(lambda: f"{moved}: different clusters" in "".join(diagnose(config)))

    config = configure(voters=others_off, **no_data)
    eventually(lambda: "may belong to another cluster" in recover(config))
    eventually(lambda: f"{moved}: different clusters" in "".join(diagnose(config)))

    config = configure(voters=[moved, *five.addresses[:4]], **no_data)
    eventually(lambda: "has a quorum" in recover(config))
    both = ("--address", f"{moved},{five.addresses[0]}")
    eventually(lambda: "different clusters" in recover(config, *both))
    eventually(lambda: moved not in "".join(diagnose(config)))


def test_a_nodes_store_serves_no_node_of_another_cluster():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        secret = Path(cluster.directory, "cluster.secret").read_text().strip()
        reply = request(
            cluster,
            "GET",
            f"/cluster/nodes/n0/blobs/j1/{32 * '0'}",
            headers={"Authorization": f"Bearer {secret}", "Harrow-Cluster": 16 * "1"},
        )
    assert reply.status_code == 503 and "different clusters" in reply.text


def test_a_stopped_cluster_is_started_by_the_program_that_is_asked_to(tmp_path):
    first, folder = Path(shutil.copy(find_program(), tmp_path)), tmp_path / "cluster"
    try:
        assert run(first, "up", "--dir", folder, "--nodes", "1").returncode == 0
        assert run(first, "down", "--dir", folder, "--keep-data").returncode == 0
        first.unlink()
        assert run_command("up", "--dir", folder).returncode == 0
    finally:
        run_command("down", "--dir", folder, "--discard")


def test_a_drain_that_is_refused_drains_nothing_and_drains_at_once_leave_five():
    with harrow.LocalCluster(nodes=7, memory="64MiB") as cluster:
        ids = [node.id for node in cluster.client().nodes()]

        def drain(*nodes):
            return run_command("drain", "--dir", cluster.directory, "--no-wait", *nodes)

        for nodes in (ids[-3:], [ids[-1], "nobody"]):
            assert drain(*nodes).returncode == 2
        assert not any(node.draining for node in cluster.client().nodes())
        with ThreadPoolExecutor(len(ids)) as pool:
            codes = sorted(done.returncode for done in pool.map(drain, ids))
        assert codes == [0] * 2 + [2] * 5
        assert sum(node.draining for node in cluster.client().nodes()) == 2


def test_a_misspelt_setting_is_refused_by_name(configure):
    done = run_command("node", "--config", configure(memroy="1GiB"))
    assert done.returncode == 2
    assert "unknown setting 'memroy'" in done.stderr


def test_a_setting_that_is_given_twice_is_refused(configure):
    config = configure(rejoin=False)
    config.write_text(config.read_text() + "rejoin = true\n")
    done = run_command("doctor", "--config", config)
    assert done.returncode == 2
    assert "line 8: " in done.stderr and "cannot redefine existing boolean 'rejoin'" in done.stderr


def test_a_word_is_a_number_only_where_one_is_meant(configure, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("2027_01").mkdir()
    config = configure()
    config.write_text(config.read_text() + "log = '2027_01'\nqueue-limit = +1_000\n")
    assert "2027_01 is a folder" in run_command("doctor", "--config", config).stdout


def test_a_quoted_value_may_hold_a_hash(configure, tmp_path):
    (tmp_path / "log#1").mkdir()
    done = run_command("doctor", "--config", configure(log=str(tmp_path / "log#1")))
    assert f"{tmp_path}/log#1 is a folder" in done.stdout


def test_the_doctor_finds_a_missing_setting_and_an_address_that_the_host_lacks(configure):
    assert "'voters' is not set" in run_command("doctor", "--config", configure(voters=[])).stdout
    done = run_command("doctor", "--config", configure(listen="192.0.2.77"))
    assert "does not have the address 192.0.2.77" in done.stdout


def test_the_doctor_finds_a_port_that_is_taken_but_not_by_the_node_itself(five, configure):
    first = five.layout["nodes"][0]
    assert "listens at" in "".join(diagnose(configure(address=first["address"])))
    assert not diagnose(configure(address=first["address"], id=first["id"], data=first["data"]))


def test_an_infinite_rate_is_refused(configure):
    done = run_command("doctor", "--config", configure(), "--core-flops", "inf")
    assert done.returncode == 2 and "finite" in done.stderr


def test_the_doctor_finds_a_local_cluster_whose_founders_are_retired():
    with harrow.LocalCluster(nodes=10, memory="64MiB") as cluster:
        names = [node["id"] for node in cluster.layout["nodes"] if node["voter"]]
        founders = [node for node in cluster.client().nodes() if node.id in names]
        assert run_command("drain", *names, "--dir", cluster.directory).returncode == 0
        for node in founders:
            os.kill(node.pid, signal.SIGTERM)
        eventually(lambda: sum(node.alive for node in cluster.client().nodes()) == 5)
        eventually(lambda: run_command("doctor", "--dir", cluster.directory).returncode == 0)


def test_a_node_refuses_a_version_of_etcd_that_was_not_tested(configure, tmp_path):
    etcd = tmp_path / "etcd"
    etcd.write_text("#!/bin/sh\necho 'etcd Version: 3.6.4'\n")
    etcd.chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    done = run(find_program(), "node", "--config", configure(), env=environment)
    assert done.returncode == 3
    assert "is etcd 3.6.4" in done.stderr and "3.4.23" in done.stderr
    assert not (tmp_path / "data").exists()

    [fault] = faults(
        run(find_program(), "doctor", "--config", configure(), "--json", env=environment)
    )
    assert "is etcd 3.6.4" in fault


def test_a_later_patch_release_of_etcd_is_taken_only_if_it_passes_a_trial(configure, tmp_path):
    etcd, log = tmp_path / "etcd", tmp_path / "log"
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = [find_program(), "node", "--config", configure(id="patched", log=str(log))]

    def install(flags: str) -> None:
        version = '[ "$1" = --version ] && exec echo etcd Version: 3.5.100'
        etcd.write_text(f'#!/bin/sh\n{version}\nexec {shutil.which("etcd")} "$@" {flags}\n')
        etcd.chmod(0o755)

    install("--quota-backend-bytes=0")
    done = run(*command, env=environment)
    assert done.returncode == 3 and "failed a trial: its quota" in done.stderr
    install("")
    assert not diagnose(command[-1], env=environment)
    log.touch()
    with subprocess.Popen(command, env=environment) as node:
        try:
            eventually(lambda: node.poll() or "started at" in log.read_text())
            assert node.poll() is None
            # Or the doctor would miss it in the tests that follow.
            eventually(lambda: run_command("drain", "patched", *command[2:]).returncode == 0)
        finally:
            node.terminate()


def test_the_slurm_script_counts_its_tasks_itself(tmp_path):
    (tmp_path / "srun").write_text("#!/bin/sh\nseq 4\n")
    (tmp_path / "squeue").write_text("#!/bin/sh\n")
    for name in "srun", "squeue":
        (tmp_path / name).chmod(0o755)
    environment = {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "7",
        "HARROW_PROGRAM": str(find_program()),
    }
    script = Path(__file__).parent.parent / "deploy/slurm/harrow.sbatch"
    done = run("bash", script, env=environment, cwd=tmp_path)
    assert done.returncode == 2 and "five tasks, not 4" in done.stderr


def test_etcd_is_asked_for_its_version_again_if_it_is_killed(configure, tmp_path):
    etcd = tmp_path / "etcd"
    killed_once = f"/bin/mkdir {tmp_path}/once 2>&- && kill -9 $$"
    etcd.write_text(f"#!/bin/sh\n{killed_once}\nexec {shutil.which('etcd')} --version\n")
    etcd.chmod(0o755)
    assert not diagnose(configure(), env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"})


def test_a_node_starts_on_a_disk_that_has_no_room_for_its_folders(configure, tmp_path):
    in_private = ("unshare", "--map-root-user", "--mount", "sh", "-c")
    data, log = tmp_path / "data", tmp_path / "log"
    data.mkdir()
    mount = f"mount -t tmpfs -o nr_inodes=1,mode=700 tmpfs {data}"
    if run(*in_private, mount).returncode != 0:
        pytest.skip("this user may not mount a small disk")
    log.touch()
    config = configure(id="full", log=str(log))
    node = f"{find_program()} node --config {config}"
    with subprocess.Popen([*in_private, f"{mount} && exec {node}"]) as process:
        try:
            eventually(lambda: process.poll() or "started at" in log.read_text())
            assert process.poll() is None, log.read_text()
            eventually(lambda: run_command("drain", "full", "--config", config).returncode == 0)
        finally:
            process.terminate()


def test_the_doctor_finds_no_fault_in_a_sound_cluster_and_leaves_nothing(five, configure, tmp_path):
    assert not diagnose(configure())
    assert not faults(run_command("doctor", "--dir", five.directory, "--json"))
    assert os.listdir(tmp_path) == ["harrow.toml"]


def test_the_doctor_finds_a_low_limit_on_descriptors(configure):
    def lower_it():
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))

    [fault] = diagnose(configure(), preexec_fn=lower_it)
    assert "256" in fault and "LimitNOFILE" in fault


def test_the_doctor_asks_of_a_large_disk_only_the_room_that_the_nodes_do(five, tmp_path):
    image = tmp_path / "image"
    mount = (
        f"truncate --size=200G {image} && mkfs.ext4 -q -m0 -O ^has_journal -T largefile4 {image}"
        f" && mount -o loop,noinit_itable {image} {five.directory}/nodes"
        f" && fallocate --length=190G {five.directory}/nodes/ballast || exit 77"
    )
    doctor = f"{find_program()} doctor --dir {five.directory} --json"
    done = run("unshare", "--mount", "sh", "-c", f"{mount}; {doctor}")
    image.unlink(missing_ok=True)
    if done.returncode == 77 or os.geteuid() != 0:
        pytest.skip("this user may not mount an image")
    assert not faults(done) and "of 200 GiB" in done.stdout


def test_the_doctor_judges_each_node_of_a_local_cluster_by_its_own_budget():
    with harrow.LocalCluster(nodes=5, memory="64MiB", disk="16MiB") as cluster:
        data = cluster.layout["nodes"][3]["data"]
        with open(f"{data}/store/ballast", "wb") as ballast:
            ballast.write(bytes(15 << 20))
        [fault] = faults(run_command("doctor", "--dir", cluster.directory, "--json"))
        assert data in fault and "counts as full" in fault


def test_the_doctor_finds_a_full_disk(configure, tmp_path):
    in_private = ("unshare", "--map-root-user", "--mount", "sh", "-c")
    (tmp_path / "data").mkdir()
    mount = f"mount -t tmpfs -o size=1m tmpfs {tmp_path}/data"
    if run(*in_private, mount).returncode != 0:
        pytest.skip("this user may not mount a small disk")
    fill = f"cat /dev/zero > {tmp_path}/data/ballast"
    doctor = f"{find_program()} doctor --config {configure()} --json"
    [fault] = faults(run(*in_private, f"{mount}; {fill}; {doctor}"))
    assert "has 0 B free" in fault and "make room" in fault


@pytest.mark.parametrize("disk", ["/proc/sys/kernel", "/not/mounted"])
def test_the_doctor_finds_a_store_on_another_disk_that_takes_no_write(configure, tmp_path, disk):
    config = configure()
    (tmp_path / "data").mkdir(exist_ok=True)
    (tmp_path / "data" / "store").symlink_to(disk)
    [fault] = faults(run(find_program(), "doctor", "--config", config, "--json"))
    assert "data/store" in fault


def test_the_doctor_finds_the_certificates_of_another_cluster(configure, tmp_path):
    run_command("certificates", tmp_path / "other")
    assert "the same" in diagnose(configure(certificates=str(tmp_path / "other")))[0]


def test_the_doctor_finds_the_settings_that_a_node_refuses(five, configure, tmp_path):
    first = five.layout["nodes"][0]
    for changes, fault in [
        ({"data": first["data"]}, f"belongs to node {first['id']}"),
        ({"voters": five.addresses[:4] + five.addresses[:1]}, "listed twice"),
        ({"log": str(tmp_path / "missing" / "log")}, "cannot write to"),
        ({"log": str(tmp_path / "harrow.toml" / "log")}, "cannot write to"),
        ({"address": "127.0.0.1:65000"}, "no room for etcd"),
    ]:
        assert fault in "".join(diagnose(configure(**changes)))
    assert not diagnose(configure(log="/dev/stderr"))
    assert not diagnose(configure(data=f"{tmp_path}/./data", log=str(tmp_path / "data" / "log")))


def test_the_doctor_names_a_node_that_is_out_of_reach_though_no_setting_does():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        [node] = [node for node in cluster.client().nodes() if not node.voter]
        os.kill(node.pid, signal.SIGKILL)
        named, count = faults(run_command("doctor", "--dir", cluster.directory, "--json"))
        assert cluster.addresses[5] in named and "open TCP port" in named
        assert "5 of 6" in count
