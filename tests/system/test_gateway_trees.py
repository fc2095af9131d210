"""Whole trees through the gateway: WebDAV, ZIP archives, and both behind a TLS proxy."""

import io
import subprocess
import zipfile
from xml.etree import ElementTree

import pytest

from harness.daemon import Daemon
from harness.footage import MIB, describe_tree, write_card, write_random_file
from harness.gateway import run_tool, serve_source
from harness.network import choose_loopback_addresses
from harness.programs import REPOSITORY, wait_until


@pytest.fixture(scope="module")
def site(devnet, tmp_path_factory):
    root = write_card(tmp_path_factory.mktemp("gateway") / "Karte ä", 600, 20_000, is_posix=True)
    (root / "dangling").unlink()
    write_random_file(root / "CLIP000/take 1+2 #3?%41 <i>夕日&.mov", 3 * MIB + 5)
    with serve_source(devnet.client, root) as served:
        yield served


def list_times(root):
    return {path.name: int(path.stat().st_mtime) for path in root.iterdir()}


def copy_by_webdav(url, source, destination, *options):
    run_tool(
        "rclone",
        "copy",
        "--config=",
        "--webdav-url",
        url,
        *options,
        f":webdav:{source.name}",
        destination,
    )
    run_tool("diff", "--recursive", source, destination)
    assert list_times(destination) == list_times(source)


def test_rclone_copies_a_directory_by_webdav(site, tmp_path):
    copy_by_webdav(site.get_url(), site.root / "CLIP000", tmp_path / "copy")


def test_webdav_describes_resources_as_file_managers_expect(site):
    def list_urls(path, depth):
        status, _, body = site.send_request(path, "PROPFIND", Depth=depth)
        assert status == 207
        urls = ElementTree.fromstring(body).iter("{DAV:}href")
        return [url.text.removeprefix(f"/{site.link}") for url in urls]

    assert site.send_request("/", "OPTIONS")[1]["DAV"] == "1"
    assert list_urls("", "0") == ["/"]
    assert list_urls("", "1") == ["/", "/CLIP000/", "/CLIP001/", "/MISC/"]
    assert "/MISC/caf%E9%20%FF.txt" in list_urls("/MISC/", "1")
    assert list_urls("/MISC/-dash", "infinity") == ["/MISC/-dash"]
    assert site.send_request("/", "PROPFIND", Depth="infinity")[0] == 403
    assert site.send_request("/._MISC", "PROPFIND", Depth="0")[0] == 404
    for method in ("PUT", "MKCOL", "MOVE", "LOCK", "PROPPATCH"):
        assert site.send_request("/MISC/-dash", method)[0] == 405


@pytest.mark.parametrize("suffix", ["./CLIP001/", "//CLIP001/", "/./CLIP001", "/%43LIP001/"])
def test_rclone_lists_every_spelling_of_a_directory(site, suffix):
    url = f"http://{site.address}/{site.link}{suffix}"
    listing = run_tool("rclone", "lsf", "--config=", "--webdav-url", url, ":webdav:")
    assert set(listing.decode().splitlines()) == set(list_times(site.root / "CLIP001"))


def test_webdav_gives_each_requested_property_a_status(site):
    def find_properties(content):
        body = f'<a:propfind xmlns:a="DAV:" xmlns="urn:x">{content}</a:propfind>'
        response = run_tool("curl", "-f", "-X", "PROPFIND", "-d", body, site.get_url("MISC/-dash"))
        return {
            element.tag: (group.findtext("{DAV:}status", "").split()[1], element.text)
            for group in ElementTree.fromstring(response).iter("{DAV:}propstat")
            for element in group.findall("{DAV:}prop/*")
        }

    size = str((site.root / "MISC/-dash").stat().st_size)
    assert find_properties("<a:prop><a:getcontentlength/><getetag/></a:prop>") == {
        "{DAV:}getcontentlength": ("200", size),
        "{urn:x}getetag": ("404", None),
    }
    assert find_properties("<a:propname/>")["{DAV:}getcontentlength"] == ("200", None)
    assert find_properties("<a:allprop/>")["{DAV:}getcontentlength"] == ("200", size)
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        find_properties("<a:prop>")
    assert b"400" in refusal.value.stderr


def test_zip_archive_restores_the_tree(site, tmp_path):
    status, headers, body = site.send_request("/?format=zip")
    assert (status, headers.get_filename()) == (200, "Karte ä.zip")
    assert int(site.send_request("?format=zip", "HEAD")[1]["Content-Length"]) == len(body)
    archive = zipfile.ZipFile(io.BytesIO(body))
    assert archive.testzip() is None
    assert len(archive.namelist()) == len(describe_tree(site.root))
    assert archive.read("Karte ä/latest") == b"CLIP000"

    (tmp_path / "clip.zip").write_bytes(site.send_request("/CLIP000?format=zip")[2])
    run_tool("env", "LC_ALL=C.UTF-8", "unzip", tmp_path / "clip.zip", "-d", tmp_path)
    run_tool("diff", "--recursive", site.root / "CLIP000", tmp_path / "CLIP000")
    assert list_times(tmp_path / "CLIP000") == list_times(site.root / "CLIP000")
    assert site.send_request("/MISC/-dash?format=zip")[0] == 400


@pytest.fixture
def proxy_url(site, tmp_path):
    """Runs nginx with the shipped configuration, in which only addresses and paths are replaced."""
    (address,) = choose_loopback_addresses(1)
    run_tool(
        *("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=gateway"),
        *("-addext", f"subjectAltName=IP:{address}"),
        *("-keyout", tmp_path / "privkey.pem", "-out", tmp_path / "fullchain.pem"),
    )
    (tmp_path / "larkspur.passwords").write_bytes(
        b"editor:" + run_tool("openssl", "passwd", "-6", "secret")
    )
    server = (REPOSITORY / "deploy/gateway.nginx.conf").read_text()
    for old, new in {
        "listen 443": f"listen {address}:8443",
        "127.0.0.1:8080": site.address,
        "/etc/letsencrypt/live/gateway.example.org": tmp_path,
        "/etc/nginx": tmp_path,
    }.items():
        server = server.replace(old, str(new))
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {tmp_path}/{kind};" for kind in kinds)
    (tmp_path / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {tmp_path}/pid; events {{}} "
        f"http {{{paths}\n{server}}}"
    )
    nginx = Daemon(
        ["/usr/sbin/nginx", "-e", "stderr", "-c", str(tmp_path / "nginx.conf")],
        tmp_path / "nginx.log",
    )
    try:
        wait_until((tmp_path / "pid").exists, 30, "nginx listens")
        yield f"https://{address}:8443/{site.link}"
    finally:
        nginx.stop()


def test_gateway_works_behind_the_tls_proxy(site, proxy_url, tmp_path):
    certificate = tmp_path / "fullchain.pem"
    curl = ("curl", "--fail", "--location", "--cacert", certificate)
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        run_tool(*curl, "--user", "editor:wrong", proxy_url)
    assert b"401" in refusal.value.stderr
    curl += ("--user", "editor:secret")
    assert b"CLIP000/" in run_tool(*curl, proxy_url)
    assert run_tool(*curl, "--range", "1-3", f"{proxy_url}/MISC/-dash") == b"das"
    assert run_tool(*curl, f"{proxy_url}?format=zip") == site.send_request("?format=zip")[2]
    password = run_tool("rclone", "obscure", "secret").decode().strip()
    options = ("--ca-cert", certificate, "--webdav-user=editor", f"--webdav-pass={password}")
    copy_by_webdav(proxy_url, site.root / "CLIP001", tmp_path / "copy", *options)
    assert site.link not in (tmp_path / "nginx.log").read_text()
