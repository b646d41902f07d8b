"""A damaged or unusual archive gives the build that a container engine would run, or a clear error."""

import bz2
import gzip
import hashlib
import json
import lzma
import subprocess
import tarfile
from contextlib import suppress

import pytest
from container_images import Link, TestImage, create_tar

from forkhunt.files.images.sources import fetch_build
from forkhunt.files.native.archive import unpack_build
from forkhunt.model.build_source import BuildSource
from forkhunt.model.errors import InputError

OLD, NEW = b"\0asm old", b"\0asm new"


@pytest.fixture
def fetch(tmp_path, monkeypatch):
    """Return a function from an archive or a `TestImage` to the content of its build."""
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "cache"))

    def fetch_content(image, **keys):
        content = image if isinstance(image, bytes) else create_tar(image.list_layout_files())
        (tmp_path / "image.tar").write_bytes(content)
        return fetch_build(BuildSource(image="image.tar", **keys), tmp_path, print).read_bytes()

    return fetch_content


@pytest.fixture(scope="module")
def executable(tmp_path_factory):
    """A static ELF executable."""
    directory = tmp_path_factory.mktemp("static")
    (directory / "main.c").write_text("void _start(void) {}")
    subprocess.run(["cc", "-static", "-nostdlib", "main.c", "-o", "main"], cwd=directory, check=True)
    return (directory / "main").read_bytes()


def flip_byte(data, index):
    return data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]


@pytest.mark.parametrize(
    "compress",
    [lambda data: gzip.compress(data, 0, mtime=0), bz2.compress, lzma.compress],
    ids=["gzip", "bzip2", "xz"],
)
def test_changed_bit_of_a_compressed_archive_never_changes_the_build(fetch, compress):
    module = NEW + hashlib.shake_128().digest(20_000)
    archive = compress(create_tar({"node": module, "other": bytes(30_000)}))
    for index in range(0, len(archive), len(archive) // 20):
        with suppress(InputError):
            assert fetch(flip_byte(archive, index), entrypoint="node") == module


@pytest.mark.parametrize(
    "damage",
    [lambda data: flip_byte(data, 1030), lambda data: data[:1100]],
    ids=["wrong checksum", "cut header"],
)
def test_damaged_header_does_not_leave_an_earlier_entry_in_effect(fetch, damage):
    archive = create_tar({"node": OLD, "./node": NEW})
    assert fetch(archive, entrypoint="node") == NEW
    with pytest.raises(InputError, match="not a valid tar archive"):
        fetch(damage(archive), entrypoint="node")


@pytest.mark.parametrize("entry", [Link("missing", tarfile.LNKTYPE), Link("", tarfile.FIFOTYPE)])
def test_entry_without_content_does_not_leave_the_file_of_an_earlier_layer(fetch, entry):
    with pytest.raises(InputError, match="it has no file /node"):
        fetch(TestImage({"node": OLD}, {"node": entry}, Cmd=["/node"]))


@pytest.mark.parametrize("whiteout", [".wh..wh..opq", ".wh.node"])
def test_whiteout_in_a_directory_that_replaces_a_link_spares_its_target(fetch, whiteout):
    layers = {"usr/bin/node": NEW, "bin": Link("usr/bin")}, {"bin": None, f"bin/{whiteout}": b""}
    assert fetch(TestImage(*layers, Cmd=["/usr/bin/node"])) == NEW


def test_command_without_a_slash_is_not_searched_in_the_working_directory(fetch):
    assert fetch(TestImage({"src/node": OLD, "usr/bin/node": NEW}, Cmd=["node"], WorkingDir="/src")) == NEW


@pytest.mark.parametrize("command", [["/bin/sh", "-c", "node --port 1"], ["/bin/tini", "--", "node"]])
def test_shell_or_init_process_is_not_taken_for_the_daemon(fetch, command):
    image = TestImage({"bin/sh": OLD, "bin/tini": OLD, "bin/node": NEW}, Entrypoint=command)
    with pytest.raises(InputError, match="starts another program; set entrypoint"):
        fetch(image)
    assert fetch(image, entrypoint="node") == NEW


def test_saved_image_can_have_compressed_layers_with_their_digests_as_names(fetch):
    files = TestImage({"node": NEW}, Cmd=["/node"]).list_saved_files()
    layer, [manifest] = gzip.compress(files.pop("0/layer.tar")), json.loads(files["manifest.json"])
    name = f"{hashlib.sha256(layer).hexdigest()}.tar.gz"
    files |= {name: layer, "manifest.json": json.dumps([manifest | {"Layers": [name]}]).encode()}
    assert fetch(create_tar(files)) == NEW
    with pytest.raises(InputError, match="has the digest"):
        fetch(create_tar(files | {name: gzip.compress(create_tar({"node": OLD}))}))


@pytest.mark.parametrize("name", ["x" * 256, "\xe9\0x", "x/" * 2040], ids=["long", "NUL", "deep"])
def test_name_that_the_host_cannot_store_is_an_error(fetch, executable, name):
    with pytest.raises(InputError, match="the entry"):
        fetch(TestImage({"node": executable, name: b""}, Cmd=["/node"]))


def test_included_link_to_a_directory_is_followed(fetch, executable):
    layer = {"node": executable, "etc/node/keys": Link("/var/keys"), "var/keys/a": b"key"}
    layer |= {"var/keys/loop": Link("/etc/node"), "var/keys/root": Link("/")}
    files = unpack_build(fetch(TestImage(layer, Cmd=["/node"]), include=("/etc/node",)), "node")
    assert [path for path in files if path.startswith("/etc")] == ["/etc/node/keys/a"]


def test_included_name_that_is_not_utf8_is_an_error(fetch, executable):
    with pytest.raises(InputError, match="UTF-8"):
        fetch(TestImage({"node": executable, "etc/\udcff": b""}, Cmd=["/node"]), include=("/etc",))


def test_digest_of_a_directory_is_not_ignored(tmp_path):
    TestImage({"node": NEW}, Cmd=["/node"]).write_layout(tmp_path)
    with pytest.raises(InputError, match="sha256 needs a file"):
        fetch_build(BuildSource(image=".", sha256="0" * 64), tmp_path, print)
