"""`clients pack` stores the libraries that the host's loader opens."""

import subprocess
from pathlib import Path

import pytest
from program_builds import find_tool

from forkhunt.files.native.archive import pack_executable, unpack_build
from forkhunt.model.errors import InputError
from forkhunt.runtimes.native.image import ExecutableImage

# Each distribution has a library of this name.
NAME = "libz.so.1"
RPATH = "-Wl,--disable-new-dtags,-rpath,"
RUNPATH = "-Wl,--enable-new-dtags,-rpath,"


def compile_source(output, source, *options):
    output.parent.mkdir(exist_ok=True)
    command = [find_tool("gcc"), "-fPIC", "-xc", "-", "-xnone", *options, "-o", output]
    subprocess.run(command, input=source.encode(), check=True)
    return output


def compile_library(path, value):
    return compile_source(
        path, f"int get_value(void) {{ return {value}; }}", "-shared", f"-Wl,-soname,{NAME}"
    )


def compile_program(path, library, *options):
    return compile_source(
        path, "int get_value(void); int main(void) { return get_value(); }", library, *options
    )


def read_packed_library(*arguments, **options):
    return unpack_build(pack_executable(*arguments, **options), "build")[f"/lib/{NAME}"]


@pytest.fixture
def library(tmp_path, monkeypatch):
    monkeypatch.delenv("LD_LIBRARY_PATH", raising=False)
    return compile_library(tmp_path / "lib" / NAME, 7)


def test_rpath_of_the_executable_applies_to_an_indirect_dependency(tmp_path, library):
    source = "int get_value(void); int get_state(void) { return get_value(); }"
    state = compile_source(
        tmp_path / "lib/libstate.so", source, "-shared", "-Wl,-soname,libstate.so", library
    )
    source = "int get_state(void); int main(void) { return get_state(); }"
    options = state, RPATH + "$ORIGIN/../lib", f"-Wl,-rpath-link,{library.parent}"
    program = compile_source(tmp_path / "bin/daemon", source, *options)
    assert subprocess.call(program) == 7
    assert read_packed_library(program) == library.read_bytes()


@pytest.mark.parametrize(("option", "expected_value"), [(RPATH, 7), (RUNPATH, 8)])
def test_library_path_variable_follows_rpath_and_precedes_runpath(
    tmp_path, monkeypatch, library, option, expected_value
):
    libraries = {7: library, 8: compile_library(tmp_path / "other" / NAME, 8)}
    program = compile_program(tmp_path / "daemon", library, option + str(library.parent))
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path / "other"))
    assert subprocess.call(program) == expected_value
    assert read_packed_library(program) == libraries[expected_value].read_bytes()


def test_library_for_another_machine_is_skipped(tmp_path, library):
    content = library.read_bytes()
    (tmp_path / NAME).write_bytes(content[:18] + b"\xb7" + content[19:])
    program = compile_program(tmp_path / "daemon", library, f"{RPATH}{tmp_path}:{library.parent}")
    assert subprocess.call(program) == 7
    assert read_packed_library(program) == content


def test_configured_directory_precedes_the_default_directories(tmp_path, monkeypatch, library):
    (tmp_path / "ld.so.conf").write_text("include local*.conf\n")
    (tmp_path / "local.conf").write_text(f"# comment\n\n{library.parent} # comment\n")
    monkeypatch.setattr("forkhunt.files.native.library_search.LOADER_CONFIG_PATH", tmp_path / "ld.so.conf")
    assert read_packed_library(compile_program(tmp_path / "daemon", library)) == library.read_bytes()


def test_extra_library_is_matched_by_its_soname(tmp_path, library):
    program = compile_program(tmp_path / "daemon", library)
    versioned = library.rename(f"{library}.3.1")
    assert read_packed_library(program, [Path(versioned)]) == versioned.read_bytes()


def test_search_path_with_an_unexpanded_token_is_refused(tmp_path, library):
    program = compile_program(tmp_path / "daemon", library, RPATH + "$ORIGIN/$LIB")
    with pytest.raises(InputError, match=r"only the loader can expand the search path .*\$LIB"):
        pack_executable(program)


def test_two_executables_with_different_libraries_of_one_name_are_refused(tmp_path, library):
    other = compile_library(tmp_path / "other" / NAME, 8)
    program = compile_program(tmp_path / "daemon", library, RPATH + str(library.parent))
    data = [(compile_program(tmp_path / "tool", other, RPATH + str(other.parent)), "/bin/tool")]
    with pytest.raises(InputError, match=f"both have the path /lib/{NAME}"):
        pack_executable(program, data=data)
    assert read_packed_library(program, [library], data) == library.read_bytes()


def compile_dependent(path, library, *options):
    source = "int get_value(void); int get_state(void) { return get_value(); }"
    return compile_source(path, source, "-shared", f"-Wl,-soname,{path.name}", library, *options)


@pytest.mark.parametrize("is_data", [False, True])
def test_indirect_dependency_of_the_executable_precedes_that_of_a_plugin(tmp_path, library, is_data):
    state = compile_dependent(tmp_path / "lib/libstate.so", library, RUNPATH + "$ORIGIN")
    other = compile_library(tmp_path / "other" / NAME, 8)
    plugin = compile_dependent(tmp_path / "other/plugin.so", other, RUNPATH + "$ORIGIN")
    source = f"""#include <dlfcn.h>
        int get_state(void);
        int main(void) {{
            return 10 * get_state() + ((int (*)(void))dlsym(dlopen("{plugin}", RTLD_NOW), "get_state"))();
        }}"""
    program = compile_source(tmp_path / "bin/daemon", source, state, RUNPATH + "$ORIGIN/../lib")
    assert subprocess.call(program) == 77
    options = {"data": [(plugin, "/plugins/plugin.so")]} if is_data else {"extra_libraries": [plugin]}
    assert read_packed_library(program, **options) == library.read_bytes()


def test_two_plugins_with_different_libraries_of_one_name_are_refused(tmp_path, library):
    other = compile_library(tmp_path / "other" / NAME, 8)
    plugins = [
        compile_dependent(item.with_name(f"plugin-{index}.so"), item, RUNPATH + "$ORIGIN")
        for index, item in enumerate((other, library))
    ]
    program = compile_source(tmp_path / "daemon", "int main(void) { return 0; }")
    with pytest.raises(InputError, match=f"both have the path /lib/{NAME}"):
        pack_executable(program, plugins)
    assert read_packed_library(program, [*plugins, library]) == library.read_bytes()


def test_extra_library_that_a_data_directory_would_hide_is_refused(tmp_path, library):
    program = compile_program(tmp_path / "daemon", library, RPATH + "$ORIGIN/private:$ORIGIN/lib")
    replacement = compile_library(tmp_path / "other" / f"{NAME}.3.1", 8)
    with pytest.raises(InputError, match=f"cannot replace .*/lib/{NAME} of --data"):
        pack_executable(program, [replacement], [(library.parent, "/private")])


@pytest.mark.parametrize("is_data", [False, True])
def test_given_library_resolves_its_dependencies_in_the_order_of_the_loader(tmp_path, library, is_data):
    other = compile_library(tmp_path / "other" / NAME, 8)
    first = compile_dependent(tmp_path / "first/libfirst.so", library, RUNPATH + str(library.parent))
    second = compile_dependent(tmp_path / "other/libsecond.so", other, RUNPATH + "$ORIGIN")
    source = "int get_state(void); int main(void) { return get_state(); }"
    options = "-Wl,--no-as-needed", first, second, f"{RUNPATH}{first.parent}:{second.parent}"
    program = compile_source(tmp_path / "daemon", source, *options)
    assert subprocess.call(program) == 7
    given = {"data": [(first.parent, "/lib")]} if is_data else {"extra_libraries": [first]}
    assert read_packed_library(program, **given) == library.read_bytes()


@pytest.mark.parametrize("file_name", [NAME, f"{NAME}.3.1"])
def test_two_extra_libraries_of_one_name_are_refused(tmp_path, library, file_name):
    other = compile_library(tmp_path / "other" / file_name, 8)
    with pytest.raises(InputError, match=f"both have the name {NAME}"):
        pack_executable(compile_program(tmp_path / "daemon", library), [library, other])


@pytest.mark.parametrize("is_copy", [False, True])
def test_data_file_outside_the_search_path_does_not_replace_a_library(tmp_path, library, is_copy):
    program = compile_program(tmp_path / "bin/daemon", library, RUNPATH + str(library.parent))
    (tmp_path / NAME).write_bytes(library.read_bytes() if is_copy else b"a checksum")
    assert read_packed_library(program, data=[(tmp_path / NAME, f"/fixtures/{NAME}")]) == library.read_bytes()


@pytest.mark.parametrize("is_release_found", [False, True])
def test_data_library_in_a_default_directory_replaces_only_the_distributions(
    tmp_path, library, is_release_found
):
    other = compile_library(tmp_path / "other" / NAME, 8)
    program = compile_program(tmp_path / "daemon", library, *[RUNPATH + str(other.parent)] * is_release_found)
    data = [(library.parent, "/usr/lib/x86_64-linux-gnu")]
    if is_release_found:
        with pytest.raises(InputError, match="outside its search path"):
            pack_executable(program, data=data)
    else:
        files = unpack_build(pack_executable(program, data=data), "build")
        assert [files[path] for path in files if path.endswith(NAME)] == [library.read_bytes()]


def test_data_library_in_another_distributions_directory_is_refused(tmp_path, library):
    has_multiarch = Path("/usr/lib/x86_64-linux-gnu", NAME).exists()
    data = [(library.parent, "/usr/lib64" if has_multiarch else "/usr/lib/x86_64-linux-gnu")]
    with pytest.raises(InputError, match="outside its search path"):
        pack_executable(compile_program(tmp_path / "daemon", library), data=data)


def test_different_data_library_outside_the_search_path_is_refused(tmp_path, library):
    program, data = compile_program(tmp_path / "daemon", library), [(library.parent, "/opt")]
    with pytest.raises(InputError, match="outside its search path"):
        pack_executable(program, data=data)
    assert read_packed_library(program, [library], data) == library.read_bytes()


@pytest.mark.parametrize("option", [RPATH, RUNPATH])
def test_data_library_on_the_run_path_is_not_hidden_by_that_of_the_host(tmp_path, library, option):
    program = compile_program(tmp_path / "daemon", library, option + "$ORIGIN/../private")
    files = unpack_build(pack_executable(program, data=[(library.parent, "/private")]), "build")
    assert [path for path in files if path.endswith(NAME)] == [f"/private/{NAME}"]


def test_variant_for_the_processor_of_clients_precedes_the_baseline(tmp_path, library):
    (variants := library.parent / "glibc-hwcaps").mkdir()
    variant = compile_library(variants / "x86-64-v2" / NAME, 8)
    program = compile_program(tmp_path / "daemon", library, RUNPATH + "$ORIGIN/lib")
    assert subprocess.call(program) == 8
    compile_library(variants / "x86-64-v3" / NAME, 9)
    assert read_packed_library(program) == variant.read_bytes()


def test_library_that_has_only_a_higher_variant_is_refused(tmp_path, library):
    program = compile_program(tmp_path / "daemon", library, RUNPATH + "$ORIGIN/lib")
    (variants := library.parent / "glibc-hwcaps/x86-64-v3").mkdir(parents=True)
    library.rename(variants / NAME)
    with pytest.raises(InputError, match="for a processor beyond x86-64-v2"):
        pack_executable(program)


def test_object_file_and_library_for_another_machine_are_plain_data(tmp_path, library):
    program = compile_program(tmp_path / "daemon", library, RUNPATH + str(library.parent))
    object_file = compile_source(tmp_path / "data/value.o", "int value = 1;", "-c")
    content = library.read_bytes()
    (tmp_path / "data/other.so").write_bytes(content[:18] + b"\xb7" + content[19:])
    image = ExecutableImage(pack_executable(program, data=[(object_file.parent, "/data")]), "build")
    assert image.files["/data/value.o"].content == object_file.read_bytes()
    assert image.files["/data/other.so"].elf is None
