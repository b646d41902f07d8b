"""Downloads a file whose digest is known, from a URL or a container registry."""

import hashlib
import http.client
import ipaddress
import os
import re
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import IO, Final

import msgspec

from forkhunt.model.errors import InputError

MAX_DOWNLOAD_SIZE: Final = 4 << 30
_MAX_TOKEN_SIZE: Final = 1 << 20
_CHUNK_SIZE: Final = 1 << 20
_TIMEOUT_S: Final = 60
_MANIFEST_TYPES: Final = (
    "application/vnd.oci.image.index.v1+json",
    "application/vnd.oci.image.manifest.v1+json",
    "application/vnd.docker.distribution.manifest.list.v2+json",
    "application/vnd.docker.distribution.manifest.v2+json",
)


class _Credentials(msgspec.Struct):
    auth: str = ""


class _DockerConfiguration(msgspec.Struct):
    auths: dict[str, _Credentials] = {}


class _Token(msgspec.Struct):
    token: str = ""
    access_token: str = ""


class _DownloadError(InputError):
    """`challenge` is the header WWW-Authenticate of a response with status 401."""

    def __init__(self, url: str, reason: object, challenge: str = "") -> None:
        super().__init__(f"cannot download {hide_secrets(url)}: {reason}")
        self.challenge = challenge


def hide_secrets(url: str) -> str:
    """Return `url` without its user and its query, which can be a signature."""
    parts = urllib.parse.urlsplit(url)
    return f"{parts.scheme}://{parts.netloc.rpartition('@')[2]}{parts.path}"


def _open_url(url: str, headers: Mapping[str, str]) -> http.client.HTTPResponse:
    # The default opener would follow a redirect to FTP.
    opener = urllib.request.OpenerDirector()
    for name in "Proxy", "Unknown", "HTTP", "HTTPS", "HTTPDefaultError", "HTTPRedirect":
        opener.add_handler(getattr(urllib.request, f"{name}Handler")())
    opener.add_handler(urllib.request.HTTPErrorProcessor())
    try:
        request = urllib.request.Request(url)
        # A registry redirects to its object store, which must not get the credentials.
        for name, value in headers.items():
            request.add_unredirected_header(name, value)
        response: http.client.HTTPResponse = opener.open(request, timeout=_TIMEOUT_S)
    except urllib.error.HTTPError as error:
        with error:
            challenge = error.headers.get("WWW-Authenticate", "") if error.code == 401 else ""
            raise _DownloadError(url, f"status {error.code}", challenge) from None
    except (OSError, http.client.HTTPException, ValueError) as error:
        raise _DownloadError(url, getattr(error, "reason", type(error).__name__)) from None
    return response


def _read_chunk(url: str, response: IO[bytes]) -> bytes:
    try:
        return response.read(_CHUNK_SIZE)
    except (OSError, http.client.HTTPException) as error:
        raise _DownloadError(url, error) from None


def download_file(url: str, sha256: str, path: Path, max_size: int, headers: Mapping[str, str] = {}) -> None:
    """Write the content of `url` to `path`. Raise InputError unless it has `sha256`, within `max_size`."""
    digest, size = hashlib.sha256(), 0
    size_error = _DownloadError(url, f"it exceeds the limit of {max_size} bytes")
    with _open_url(url, headers) as response, path.open("wb") as file:
        if (response.length or 0) > max_size:
            raise size_error
        while chunk := _read_chunk(url, response):
            if (size := size + len(chunk)) > max_size:
                raise size_error
            digest.update(chunk)
            file.write(chunk)
    if digest.hexdigest() != sha256:
        raise _DownloadError(url, f"its SHA-256 is {digest.hexdigest()}, expected {sha256}")


def _is_loopback(host: str | None) -> bool:
    with suppress(ValueError):
        return host == "localhost" or ipaddress.ip_address(host or "").is_loopback
    return False


class Registry:
    """The repository `name` of the registry at `host`. Like Docker, it uses HTTP only on loopback."""

    def __init__(self, host: str, name: str) -> None:
        scheme = "http" if _is_loopback(urllib.parse.urlsplit(f"//{host}").hostname) else "https"
        self._host, self._name, self._url = host, name, f"{scheme}://{host}/v2/{name}"
        self._headers = {"Accept": ", ".join(_MANIFEST_TYPES)}

    def download_object(self, kind: str, sha256: str, path: Path, max_size: int) -> None:
        """Write one of the "manifests" or "blobs" to `path`."""
        url = f"{self._url}/{kind}/sha256:{sha256}"
        try:
            download_file(url, sha256, path, max_size, self._headers)
        except _DownloadError as error:
            if not error.challenge:
                raise
            self._headers["Authorization"] = self._answer_challenge(error.challenge)
            download_file(url, sha256, path, max_size, self._headers)

    def _read_credentials(self) -> dict[str, str]:
        """Return the header with what `docker login` has stored for this host, if anything."""
        path = Path(os.environ.get("DOCKER_CONFIG") or Path.home() / ".docker", "config.json")
        try:
            entries = msgspec.json.decode(path.read_bytes(), type=_DockerConfiguration).auths
        except FileNotFoundError:
            return {}
        except msgspec.DecodeError as error:
            raise InputError(f"{path} is invalid: {error}") from None
        secret = entries.get(self._host, entries.get(f"https://{self._host}", _Credentials())).auth
        return {"Authorization": f"Basic {secret}"} if secret else {}

    def _answer_challenge(self, challenge: str) -> str:
        credentials = self._read_credentials()
        if not challenge.lower().startswith("bearer "):
            if not credentials:
                raise InputError(f"the registry {self._host} needs credentials; run `docker login`")
            return credentials["Authorization"]
        parameters = dict(re.findall(r'(\w+)="([^"]*)"', challenge))
        realm = urllib.parse.urlsplit(parameters.get("realm", ""))
        if realm.scheme != "https" and not (self._url.startswith("http:") and _is_loopback(realm.hostname)):
            raise InputError(f"the registry {self._host} names a token service without HTTPS")
        query = {"service": parameters.get("service", ""), "scope": f"repository:{self._name}:pull"}
        url = realm._replace(
            query="&".join(filter(None, (realm.query, urllib.parse.urlencode(query))))
        ).geturl()
        with _open_url(url, credentials) as response:
            try:
                token = msgspec.json.decode(response.read(_MAX_TOKEN_SIZE), type=_Token)
            except (msgspec.DecodeError, OSError, http.client.HTTPException) as error:
                raise _DownloadError(url, error) from None
        return f"Bearer {token.token or token.access_token}"
