"""Choose the runtime that hosts a build."""

from forkhunt.model.build import Build
from forkhunt.model.daemon import Daemon
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.runtime import WasmRuntime


def load_runtime(build: Build, *, daemon: Daemon | None = None) -> Runtime:
    """Load `build`. Keep the result: it pools instances."""
    if build.runtime == "wasm":
        return WasmRuntime(build)
    # Imported here so that WebAssembly campaigns do not pay for its libraries at each start.
    from forkhunt.runtimes.native.runtime import NativeRuntime

    return NativeRuntime(build, daemon)
