"""Opens a bundle: decodes one of its scenarios, with the plug-in that replays its recorded inputs."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from forkhunt.files.bundle import Bundle, extract_builds, read_bundle, read_manifest
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Reproduction
from forkhunt.model.fixes import get_recorded_run, list_recorded_runs
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.scenario_validation import validate_clients


class OpenBundle(NamedTuple):
    """`scenario` is that of `reproduction`, or of the bundle's report if `reproduction` is None.

    `protocol` replays the inputs that the bundle recorded for `scenario`.
    """

    bundle: Bundle
    protocol: Protocol
    reproduction: Reproduction | None
    scenario: Scenario

    @property
    def is_minimized(self) -> bool:
        """Whether `scenario` is the bundle's minimized one."""
        report = self.bundle.report
        if report is None:
            return self.reproduction is self.bundle.minimized
        encoded = report.minimized_scenario
        # Only the other scenario of the report can fail to decode.
        with suppress(InputError):
            return encoded is not None and decode_scenario(encoded, self.protocol) == self.scenario
        return False


def open_bundle(path: Path, *, prefers_minimized: bool) -> OpenBundle:
    """Read the bundle at `path`, and decode one of its scenarios. Its builds stay in the cache."""
    return _decode_bundle(path, read_bundle(path), prefers_minimized=prefers_minimized, needs_payloads=True)


@contextmanager
def use_bundle(
    path: Path,
    *,
    prefers_minimized: bool,
    needs_payloads: bool = False,
    validate: Callable[[OpenBundle], None] | None = None,
    builds: Mapping[str, Build] | None = None,
) -> Iterator[OpenBundle]:
    """Yield what `open_bundle` returns, with builds in temporary files that exist only within the block.

    The scenario is decoded, and `validate` is called, before any build is extracted. `needs_payloads`
    is as in `load_recorded_inputs`. `builds` are those that the caller will run instead of the bundle's.
    """
    with TemporaryDirectory(prefix="forkhunt-") as directory:
        bundle = read_manifest(path, Path(directory))
        has_other_builds = bool(builds) and _list_digests(builds or {}) != _list_digests(bundle.builds)
        opened = _decode_bundle(
            path,
            bundle,
            prefers_minimized=prefers_minimized,
            needs_payloads=needs_payloads,
            has_other_builds=has_other_builds,
        )
        if validate is not None:
            validate(opened)
        extract_builds(path, bundle, _validate_build)
        yield opened


def _list_digests(builds: Mapping[str, Build]) -> dict[str, str]:
    return {name: build.digest for name, build in builds.items()}


def _decode_bundle(
    path: Path,
    bundle: Bundle,
    *,
    prefers_minimized: bool,
    needs_payloads: bool,
    has_other_builds: bool = False,
) -> OpenBundle:
    from forkhunt.triage.replay.inputs.replay import load_recorded_inputs

    reproduction, report = (bundle.minimized if prefers_minimized else None) or bundle.original, bundle.report
    if reproduction is not None:
        run = get_recorded_run(reproduction)
    else:
        assert report is not None  # `Bundle` guarantees it.
        run = list_recorded_runs(report)[0 if prefers_minimized else -1]
    protocol = load_protocol(bundle.protocol)
    if not run.inputs and bundle.protocol_version != protocol.version:
        raise InputError(
            f"bundle {path} has no recorded inputs, so it needs version {bundle.protocol_version} of the "
            f"{protocol.name} plug-in; version {protocol.version} is installed. With version "
            f"{bundle.protocol_version}, `forkhunt minimize` writes a bundle that every version replays"
        )
    try:
        protocol, scenario = load_recorded_inputs(
            protocol,
            run.scenario,
            run.inputs,
            run.simulator_version,
            needs_payloads=needs_payloads,
            has_other_builds=has_other_builds,
        )
        validate_clients(scenario, bundle.builds)
    except InputError as error:
        raise InputError(f"bundle {path} has an invalid scenario: {error}") from None
    return OpenBundle(bundle, protocol, reproduction, scenario)


def _validate_build(build: Build) -> None:
    """Reject an invalid module before the machine code of any build of its bundle enters the cache."""
    import wasmtime

    from forkhunt.runtimes.wasm.compiler import create_engine, describe_error, is_compiled
    from forkhunt.runtimes.wasm.rewriter import rewrite_module

    if build.runtime == "wasm" and not is_compiled(build):
        content = build.path.read_bytes()
        try:
            wasmtime.Module.validate(create_engine(multi_memory=False), content)
            rewrite_module(content)
        except (wasmtime.WasmtimeError, InputError) as error:
            reason = describe_error(error)
            raise InputError(f"build {build.digest} is corrupt or unsupported: {reason}") from None
