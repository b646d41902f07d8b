"""The JVM and Node.js, with their compilers and threads, boot and replay."""

import subprocess
from pathlib import Path

import pytest
from msgspec import structs
from probe_harness import LineDaemon, describe_build
from program_builds import PROGRAMS, find_tool

from forkhunt.files.native.archive import pack_executable
from forkhunt.files.plugins import load_protocol
from forkhunt.model.daemon import Address, Launch
from forkhunt.model.scenario import SCENARIO_VERSION, Scenario
from forkhunt.protocols.nerova.wire.daemon import NerovaDaemon
from forkhunt.runtimes.loader import load_runtime
from forkhunt.simulator.simulator import Simulator

pytestmark = pytest.mark.slow


PORTS = (7000, 7001)
SCENARIO = Scenario(
    version=SCENARIO_VERSION, protocol="nerova", clients=("ring",) * 2, stakes=(1, 1), heights=1
)


class RingDaemon(LineDaemon):
    """Starts a program with its own port and the other node's."""

    parse_report = NerovaDaemon.parse_report

    def __init__(self, arguments):
        super().__init__()
        self._arguments = arguments

    def create_launch(self, index, genesis):
        arguments = [*self._arguments, str(PORTS[index]), str(PORTS[1 - index])]
        return Launch(arguments, {}, ["/data"], [Address("127.0.0.1", port) for port in PORTS])


def pack_java(directory):
    tools, image = find_tool("javac").parent, directory / "image"
    subprocess.run([tools / "javac", "-d", directory / "classes", PROGRAMS / "Ring.java"], check=True)
    subprocess.run([tools / "jlink", "--add-modules", "java.base", "--output", image], check=True)
    data = [(image / "lib", "/lib"), (image / "conf", "/conf"), (directory / "classes", "/classes")]
    options = ["-Xmx64m", "-XX:-UsePerfData", "-cp", "/classes", "Ring"]
    return pack_executable(image / "bin" / "java", data=data), options


def pack_node(_directory):
    data = [(PROGRAMS / "ring.js", "/ring.js")]
    # Debian's build loads these parts of its library at run time.
    for name in ("acorn", "acorn-walk", "cjs-module-lexer", "undici"):
        data += [(path, str(path)) for path in Path("/usr/share/nodejs").glob(name)]
    return pack_executable(find_tool("node"), data=data), ["/ring.js"]


@pytest.mark.parametrize("pack", [pack_java, pack_node])
def test_program_boots_and_replays(pack, tmp_path):
    content, arguments = pack(tmp_path)
    (tmp_path / "build").write_bytes(content)
    build = describe_build(tmp_path / "build")
    runtime = load_runtime(build, daemon=RingDaemon(arguments))
    simulator = Simulator(load_protocol("nerova"), {"ring": runtime}, {"ring": build})
    results = [simulator.run(structs.replace(SCENARIO, seed=seed)) for seed in (0, 0, 0, 1)]
    assert {(result.ending, result.failures) for result in results} == {("finished", ())}
    digests = [result.trace_digest for result in results]
    assert digests[0] == digests[1] == digests[2] != digests[3]
