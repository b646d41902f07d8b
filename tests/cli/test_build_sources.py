"""A campaign's builds can be container images and URLs."""

import gzip
import hashlib
import json
import subprocess
import tarfile
from pathlib import Path

import pytest
import zstandard
from container_images import Link, TestImage, create_tar, serve_registry, serve_requests

from forkhunt.cli.main import run_command
from forkhunt.files.build_settings import split_build
from forkhunt.files.loading import load_campaign
from forkhunt.files.native.archive import unpack_build
from forkhunt.model.errors import InputError
from forkhunt.model.toml_writer import format_pairs

MODULE = b"\0asm the client"
LIBRARY = 'const char *get_value(void) { return "from_the_image"; }'
PROGRAM = """
#include <stdio.h>
#include <unistd.h>
const char *get_value(void);
int main(void) {
    char setting[16] = "";
    fscanf(fopen("/etc/node/setting", "r"), "%15s", setting);
    printf("finalized 1 %s_%s\\n", get_value(), setting);
    fflush(stdout);
    pause();
}
"""
DAEMON = """
[daemon]
log.finalized = 'finalized (?P<height>\\d+) (?P<value>\\w+)'
"""
SYSTEM_LIBRARIES = Path("/usr/lib/x86_64-linux-gnu")


@pytest.fixture(autouse=True)
def isolate_configuration(tmp_path, monkeypatch):
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    monkeypatch.setenv("no_proxy", "127.0.0.1")


@pytest.fixture
def load(tmp_path, monkeypatch):
    """Return a function from the keys of a build's table to its content."""
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "cache"))
    (tmp_path / "other.wasm").write_bytes(b"\0asm another")

    def load_source(**keys):
        lines = ['version = 1\nprotocol = "nerova"\nbuilds.other.path = "other.wasm"\n[builds.node]']
        (tmp_path / "campaign.toml").write_text("\n".join([*lines, *format_pairs(keys)]))
        return split_build(load_campaign(tmp_path / "campaign.toml", validates_protocol=False)[1]["node"])[0]

    return load_source


@pytest.fixture
def load_image(load, tmp_path):
    def write_and_load(image, **keys):
        (tmp_path / "image.tar").write_bytes(create_tar(image.list_layout_files()))
        return load(image="image.tar", **keys)

    return write_and_load


@pytest.fixture
def image():
    layers = {"usr/bin/node": b"\0asm old", "bin": Link("usr/bin")}, {"./bin/node": MODULE}
    return TestImage(*layers, Entrypoint=["node", "--flag"], Env=["PATH=/opt:/bin"])


@pytest.fixture(scope="module")
def system_layer(tmp_path_factory):
    """A dynamically linked daemon, with a library that only its image has."""
    directory = tmp_path_factory.mktemp("system")
    (directory / "library.c").write_text(LIBRARY)
    (directory / "program.c").write_text(PROGRAM)
    script = "cc -w -shared -fPIC library.c -o libvalue.so && cc -w program.c -L. -lvalue -o program"
    subprocess.run(script, shell=True, check=True, cwd=directory)
    libraries = {
        f"{SYSTEM_LIBRARIES}/{name}": SYSTEM_LIBRARIES / name
        for name in ("libc.so.6", "ld-linux-x86-64.so.2")
    }
    files = libraries | {
        "app/program": directory / "program",
        "opt/lib/libvalue.so.1": directory / "libvalue.so",
    }
    return {name: path.read_bytes() for name, path in files.items()} | {
        "lib": Link("usr/lib"),
        "lib64/ld-linux-x86-64.so.2": Link("/lib/x86_64-linux-gnu/ld-linux-x86-64.so.2"),
        "opt/lib/libvalue.so": Link("libvalue.so.1"),
        "etc/ld.so.conf": b"include /etc/ld.so.conf.d/*.conf\n",
        "etc/ld.so.conf.d/app.conf": b"include ../ld.so.conf\n/opt/lib\n",
        "etc/node/setting": b"old",
    }


def test_every_format_gives_the_same_build(load, image, tmp_path):
    image.write_layout(tmp_path / "layout")
    (tmp_path / "oci.tar").write_bytes(create_tar(image.list_layout_files()))
    (tmp_path / "saved.tar.gz").write_bytes(gzip.compress(create_tar(image.list_saved_files())))
    with serve_registry(image) as reference:
        assert [load(image=name) for name in ("layout", "oci.tar", "saved.tar.gz", reference)] == [MODULE] * 4
    assert load(image=reference) == MODULE, "the cache serves it without the registry"


def test_two_images_of_a_dynamically_linked_daemon_diverge(system_layer, tmp_path, capsys):
    tables = ""
    for name, layers in ("old", []), ("new", [{"etc/node/setting": b"new"}]):
        image = TestImage(
            system_layer, *layers, compress=zstandard.compress, Cmd=["./program"], WorkingDir="/app"
        )
        image.write_layout(tmp_path / name)
        tables += f'builds.{name} = {{ image = "{name}", runtime = "native", include = ["/etc/node"] }}\n'
    (tmp_path / "campaign.toml").write_text(f'version = 1\nprotocol = "daemon"\n{tables}{DAEMON}')
    scenario = 'version = 1\nprotocol = "daemon"\nheights = 1\nclients = ["old", "new"]\nstakes = [1, 1]\n'
    (tmp_path / "scenario.toml").write_text(scenario)
    assert run_command(["simulate", str(tmp_path / "campaign.toml"), str(tmp_path / "scenario.toml")]) == 0
    output = capsys.readouterr().out
    assert "from_the_image_old" in output
    assert "from_the_image_new" in output


def test_pack_writes_the_build_of_an_image(system_layer, tmp_path):
    TestImage(system_layer).write_layout(tmp_path / "image")
    arguments = ["clients", "pack", "--image", str(tmp_path / "image"), "/app/program", "--data", "/etc/node"]
    assert run_command([*arguments, "--output", str(tmp_path / "build")]) == 0
    expected = {
        "/client",
        "/lib64/ld-linux-x86-64.so.2",
        "/lib/libc.so.6",
        "/lib/libvalue.so",
        "/etc/node/setting",
    }
    assert unpack_build((tmp_path / "build").read_bytes(), "build").keys() == expected


@pytest.mark.parametrize(
    "layer",
    [
        {f"{SYSTEM_LIBRARIES}/.wh.libc.so.6": b""},
        {f"{SYSTEM_LIBRARIES}/libc.so.6": Link(f"/../../../../../../../../..{SYSTEM_LIBRARIES}/libm.so.6")},
        {
            f"{SYSTEM_LIBRARIES}/.wh.libc.so.6": b"",
            "etc/ld.so.conf": f"/opt/lib\n{'/..' * 30}{SYSTEM_LIBRARIES}".encode(),
        },
    ],
    ids=["absent", "link", "search path"],
)
def test_library_never_comes_from_the_host(load_image, system_layer, layer):
    with pytest.raises(InputError, match=r"/app/program needs libc\.so\.6, which is in none of /opt/lib, "):
        load_image(TestImage(system_layer, layer), runtime="native", entrypoint="/app/program")


@pytest.mark.parametrize(
    ("layer", "expected"),
    [
        ({"app/.wh.node": b""}, None),
        ({".wh.app": b""}, None),
        ({"app/.wh..wh..opq": b""}, None),
        ({"app/node": MODULE, "app/.wh..wh..opq": b""}, MODULE),
        ({"app": None}, b"\0asm old"),
        ({"new": MODULE, "app/node": Link("new", tarfile.LNKTYPE)}, MODULE),
        ({"app/node": Link("node")}, None),
        ({"app/node": Link("/bin/sh")}, None),
    ],
)
def test_later_layer_changes_an_earlier_one(load_image, layer, expected):
    image = TestImage({"app/node": b"\0asm old"}, layer, Entrypoint=["/app/node"])
    if expected is None:
        with pytest.raises(InputError, match="it has no file /app/node"):
            load_image(image)
    else:
        assert load_image(image) == expected


def test_archive_cannot_write_outside_its_directory(load_image, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    layer = {"link": Link(str(outside)), "link/node": MODULE, f"{outside}/absolute": b""}
    assert load_image(TestImage(layer), entrypoint="/link/node") == MODULE
    for name, entry in ("../node", b""), ("node", Link("../secret", tarfile.LNKTYPE)):
        with pytest.raises(InputError, match=r"layer 1: the entry '\.\./\w+' leaves the archive's directory"):
            load_image(TestImage({name: entry}))
    assert list(outside.iterdir()) == []


@pytest.mark.parametrize("limit", ["MAX_TREE_SIZE", "MAX_ENTRY_COUNT"])
def test_large_archive_is_refused(load_image, monkeypatch, limit):
    monkeypatch.setattr(f"forkhunt.files.images.file_tree.{limit}", 5000 if limit == "MAX_TREE_SIZE" else 15)
    with pytest.raises(InputError, match="layer 1: it unpacks to more than"):
        load_image(TestImage({f"file{index}": bytes(500) for index in range(20)}))


@pytest.mark.parametrize(
    ("image", "message"),
    [
        (TestImage({"run": b"#!/bin/sh"}, Cmd=["/run"]), "/run is a script; set entrypoint"),
        (TestImage({"run": MODULE}), "it has no entrypoint"),
        (TestImage({"run": MODULE}, architecture="arm64"), "the image is for linux/arm64"),
        (
            TestImage({"run": MODULE}, compress=lambda data: gzip.compress(data)[:-60]),
            "layer 1 is not a valid tar",
        ),
    ],
)
def test_unusable_image_is_an_error_that_names_the_cause(load_image, image, message):
    with pytest.raises(InputError, match=rf"builds\.node\.image: image\.tar: {message}"):
        load_image(image)


def test_changed_layer_is_refused_in_every_format(load, image, tmp_path):
    saved_files = image.list_saved_files() | {"1/layer.tar": create_tar({"bin/node": b"\0asm other"})}
    image.objects[image.layer_digests[1]] = saved_files["1/layer.tar"]
    image.write_layout(tmp_path / "layout")
    (tmp_path / "saved.tar").write_bytes(create_tar(saved_files))
    with serve_registry(image) as reference:
        for name in "layout", "saved.tar", reference:
            with pytest.raises(InputError, match=r"(digest|SHA-256 is) \S+, expected"):
                load(image=name)


def test_private_registry_gets_the_stored_credentials(load, image, tmp_path):
    with serve_registry(image, "Basic dGVzdDp0ZXN0") as reference:
        with pytest.raises(InputError, match="/token: status 401"):
            load(image=reference)
        auths = {reference.partition("/")[0]: {"auth": "dGVzdDp0ZXN0"}}
        (tmp_path / "config.json").write_text(json.dumps({"auths": auths}))
        assert load(image=reference) == MODULE


def test_url_is_a_build_an_archive_or_an_image(load, image, tmp_path):
    archive = gzip.compress(create_tar({"node-1.0/node": MODULE, "manifest.json": b"{}"}))
    files = {"/build": MODULE, "/archive": archive, "/image": create_tar(image.list_saved_files())}
    with serve_requests(lambda path, _: (200, {}, files[path])) as host:
        for path, content in files.items():
            keys = {"entrypoint": "node-1.0/node"} if path == "/archive" else {}
            assert (
                load(url=f"http://{host}{path}", sha256=hashlib.sha256(content).hexdigest().upper(), **keys)
                == MODULE
            )
        for cached in (tmp_path / "cache").glob("builds/*/build"):
            cached.write_bytes(b"\0asm damaged")
        assert load(url=f"http://{host}/build", sha256=hashlib.sha256(MODULE).hexdigest()) == MODULE


@pytest.mark.parametrize(
    ("response", "message"),
    [
        ((200, {}, b"\0asm other"), r"its SHA-256 is \w+, expected \w+"),
        ((200, {"Content-Length": "unknown"}, bytes(101)), "it exceeds the limit of 100 bytes"),
        ((200, {"Content-Length": "101"}, b""), "it exceeds the limit of 100 bytes"),
        ((404, {}, b""), "status 404"),
        ((302, {"Location": "file:///etc/hostname"}, b""), "status 302"),
    ],
)
def test_failed_download_is_an_error_without_the_query(load, monkeypatch, response, message):
    monkeypatch.setattr("forkhunt.files.images.sources.MAX_DOWNLOAD_SIZE", 100)
    with serve_requests(lambda *_: response) as host, pytest.raises(InputError) as error:
        load(url=f"http://{host}/build?signature=secret", sha256=hashlib.sha256(MODULE).hexdigest())
    error.match(f"cannot download http://{host}/build: {message}")


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({}, "set exactly one of path, image and url"),
        ({"path": "other.wasm", "image": "x"}, "set exactly one of path, image and url"),
        ({"path": "other.wasm", "sha256": "0" * 64}, r"has the SHA-256 \w+, expected 0000"),
        ({"url": "http://127.0.0.1/build"}, "a url needs the key sha256"),
        ({"url": "file:///etc/hostname", "sha256": "0" * 64}, "url: expected http:// or https://"),
        ({"url": "http://127.0.0.1/build", "sha256": "abc"}, "sha256: expected 64 hexadecimal digits"),
        ({"image": "node:latest"}, "A registry reference needs its host and digest"),
        ({"image": "x", "include": ["etc"]}, "include: expected an absolute path"),
    ],
)
def test_invalid_source_is_an_error_that_names_its_key(load, keys, message):
    with pytest.raises(InputError, match=message):
        load(**keys)
