"""The browser tests again, with the browser and the proxy on another host than the cluster.

Both hosts are new network namespaces, joined by a veth pair. Neither has any other route.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow


# The reader's namespace lasts as long as `sleep`, which ends with the PID namespace.
SCRIPT = """
set -e
ip link set lo up
unshare --net sleep infinity &
while [ "$(readlink /proc/$!/ns/net)" = "$(readlink /proc/self/ns/net)" ]; do sleep 0.01; done
ip link add name cluster type veth peer name reader netns $!
ip address add 192.0.2.1/24 dev cluster
ip link set dev cluster up
export WEB_TEST_CLUSTER_HOST=192.0.2.1 WEB_TEST_READER_PREFIX="nsenter --target $! --net"
$WEB_TEST_READER_PREFIX ip address add 192.0.2.2/24 dev reader
$WEB_TEST_READER_PREFIX ip link set dev reader up
$WEB_TEST_READER_PREFIX ip link set dev lo up
"$@"
"""
UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]


@pytest.mark.parametrize("module", ["test_items.py", "test_outages.py", "test_views.py"])
def test_dashboard_works_from_a_second_host(module, tmp_path):
    def run_on_cluster_host(*command):
        return subprocess.run([*UNSHARE, "sh", "-c", SCRIPT, "sh", *command], capture_output=True, text=True)

    if (probe := run_on_cluster_host("true")).returncode:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"no network namespaces: {probe.stderr}")
    options = ["-q", "-p", "no:cacheprovider", "--basetemp", tmp_path / "tests"]
    result = run_on_cluster_host(sys.executable, "-m", "pytest", *options, Path(__file__).with_name(module))
    assert result.returncode == 0, result.stdout + result.stderr
    if "skipped" in result.stdout:
        pytest.skip(result.stdout)
