import subprocess
import sys
import zipfile

import pytest

pytestmark = pytest.mark.slow


def pack(executable, output, *items):
    options = [word for item in items for word in ("--data", str(item))]
    command = [sys.executable, "-m", "forkhunt", "clients", "pack", executable, "--output", output, *options]
    return subprocess.run(command, capture_output=True, text=True)


def test_a_daemon_reads_packed_data(cluster, echo_daemon, tmp_path):
    (tmp_path / "share/nested").mkdir(parents=True)
    (tmp_path / "share/echo.conf").write_text("packed")
    (tmp_path / "share/nested/link").symlink_to("../echo.conf")
    (tmp_path / "single").write_text("")
    (tmp_path / "echo").unlink()
    assert pack(echo_daemon, tmp_path / "echo", f"{tmp_path}/share=/etc", tmp_path / "single").returncode == 0
    with zipfile.ZipFile(tmp_path / "echo") as archive:
        assert archive.namelist() == ["client", "etc/echo.conf", "etc/nested/link", f"{tmp_path}/single"[1:]]
    path = cluster.write_campaign()
    path.write_text(path.read_text().replace('files."/etc/echo.conf"', 'files."/etc/other.conf"'))
    cluster.run(heights=1)
    assert cluster.logs[0][0].startswith("file: packed;")


@pytest.mark.parametrize(
    ("item", "message"),
    [
        ("missing=/data", "missing does not exist"),
        ("file=data", "must be an absolute path"),
        ("file=/client", "both have the path /client"),
    ],
)
def test_invalid_data_is_refused(echo_daemon, tmp_path, item, message):
    (tmp_path / "file").write_text("")
    result = pack(echo_daemon, tmp_path / "build", f"{tmp_path}/{item}")
    assert result.returncode != 0
    assert message in result.stderr
    assert not (tmp_path / "build").exists()
