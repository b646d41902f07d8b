"""Choose the runtime that hosts a build."""

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.runtime import WasmRuntime


def load_runtime(build: Build, *, instrumented: bool = False) -> Runtime:
    """Load `build`, with edge coverage if `instrumented`. Keep the result: it pools instances."""
    if build.runtime == "wasm":
        return WasmRuntime(build, instrumented=instrumented)
    raise InputError(f"build {build.path} needs the {build.runtime!r} runtime, which is not available")
