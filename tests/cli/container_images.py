"""Writes container images in each format, and serves them as a registry does, on loopback."""

import gzip
import hashlib
import io
import json
import tarfile
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple


class Link(NamedTuple):
    target: str
    kind: bytes = tarfile.SYMTYPE


def create_tar(entries) -> bytes:
    """`entries` maps a name to its content, a `Link`, or None for a directory."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        for name, entry in entries.items():
            member = tarfile.TarInfo(name)
            if isinstance(entry, bytes):
                member.size = len(entry)
            elif entry is None:
                member.type = tarfile.DIRTYPE
            else:
                member.linkname, member.type = entry
            archive.addfile(member, io.BytesIO(entry) if isinstance(entry, bytes) else None)
    return output.getvalue()


def compute_digest(content: bytes) -> str:
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


class TestImage:
    """`objects` has the manifests and blobs by digest. `digest` is that of an index for two platforms."""

    __test__ = False

    def __init__(self, *layers, compress=gzip.compress, architecture="amd64", **execution):
        self.objects, self._layers = {}, [create_tar(layer) for layer in layers]
        root = {"type": "layers", "diff_ids": list(map(compute_digest, self._layers))}
        self._configuration = {
            "os": "linux",
            "architecture": architecture,
            "config": execution,
            "rootfs": root,
        }
        layer_descriptors = [self._add_object(compress(layer)) for layer in self._layers]
        self.layer_digests = [descriptor["digest"] for descriptor in layer_descriptors]
        manifest = {"config": self._add_object(self._configuration), "layers": layer_descriptors}
        manifests = [
            {"digest": compute_digest(b"absent"), "platform": {"os": "linux", "architecture": "arm64"}},
            self._add_object(manifest) | {"platform": {"os": "linux", "architecture": "amd64"}},
        ]
        self.digest = self._add_object({"schemaVersion": 2, "manifests": manifests})["digest"]

    def _add_object(self, value):
        content = value if isinstance(value, bytes) else json.dumps(value).encode()
        self.objects[compute_digest(content)] = content
        return {"digest": compute_digest(content), "size": len(content)}

    def list_layout_files(self):
        files = {f"blobs/{digest.replace(':', '/')}": content for digest, content in self.objects.items()}
        index = json.dumps({"schemaVersion": 2, "manifests": [{"digest": self.digest}]}).encode()
        return files | {"oci-layout": b'{"imageLayoutVersion": "1.0.0"}', "index.json": index}

    def write_layout(self, directory):
        for name, content in self.list_layout_files().items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(content)

    def list_saved_files(self):
        """Return the files that `docker save` wrote before version 25."""
        configuration = json.dumps(self._configuration).encode()
        name = f"{hashlib.sha256(configuration).hexdigest()}.json"
        layers = {f"{index}/layer.tar": layer for index, layer in enumerate(self._layers)}
        manifest = json.dumps([{"Config": name, "RepoTags": ["node:1"], "Layers": list(layers)}]).encode()
        return layers | {name: configuration, "manifest.json": manifest}


@contextmanager
def serve_requests(respond):
    """`respond` gets the path and the headers, and returns the status, headers and body. Yield the host."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, headers, body = respond(self.path, self.headers)
            self.send_response(status)
            for name, value in {"Content-Length": str(len(body)), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        thread = threading.Thread(target=server.serve_forever, args=(0.01,))
        thread.start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
            thread.join()


@contextmanager
def serve_registry(image, credentials=None):
    """Yield the reference of `image`. It needs a token, and redirects to a store that refuses one."""

    def serve_blob(path, headers):
        return (400, {}, b"") if "Authorization" in headers else (200, {}, image.objects[path[1:]])

    def respond(path, headers):
        if path.startswith("/token?"):
            is_allowed = (
                headers.get("Authorization") == credentials and "repository%3Ateam%2Fnode%3Apull" in path
            )
            return (200, {}, b'{"token": "secret"}') if is_allowed else (401, {}, b"")
        if headers.get("Authorization") != "Bearer secret":
            return 401, {"WWW-Authenticate": f'Bearer realm="http://{host}/token",service="test"'}, b""
        kind, _, digest = path.removeprefix("/v2/team/node/").partition("/")
        if digest not in image.objects:
            return 404, {}, b""
        if kind == "blobs":
            return 307, {"Location": f"http://{store_host}/{digest}"}, b""
        return (200, {}, image.objects[digest]) if "image.index" in headers["Accept"] else (406, {}, b"")

    with serve_requests(serve_blob) as store_host, serve_requests(respond) as host:
        yield f"{host}/team/node:1.0@{image.digest}"
