"""The option `--build NAME=FILE`, which replaces one build and keeps its settings."""

from collections.abc import Mapping
from pathlib import Path

from forkhunt.files.build_settings import apply_settings, read_settings
from forkhunt.files.loading import load_build
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError


def parse_replacements(arguments: list[str]) -> dict[str, Build]:
    """Return the build of each of `arguments`, by name."""
    replacements = {}
    for argument in arguments:
        name, _, path = argument.partition("=")
        if not (name and path) or name.lower() in replacements:
            raise InputError(f"--build {argument}: expected NAME=FILE, with each name once")
        replacements[name.lower()] = load_build(Path(path))
    return replacements


def replace_builds(
    builds: Mapping[str, Build], replacements: Mapping[str, Build], *, allows_other_runtime: bool = False
) -> dict[str, Build]:
    """Each replacement gets the settings of the build of its name, such as a daemon description."""
    for name, build in replacements.items():
        if name not in builds:
            raise InputError(f"--build {name}: expected one of the names {', '.join(builds)}")
        if build.runtime != builds[name].runtime and not allows_other_runtime:
            raise InputError(
                f"--build {name}: expected a {builds[name].runtime} build, got a {build.runtime} one"
            )
    return {
        **builds,
        **{name: apply_settings(item, read_settings(builds[name])) for name, item in replacements.items()},
    }
