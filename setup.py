"""Builds the native modules. Everything else is declared in pyproject.toml."""

import os
import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

PINNED_OPENSSL = "3.6.4"
"""What a wheel carries. Raise it with each of OpenSSL's security releases."""
FETCHED = Path(f"build/openssl-{PINNED_OPENSSL}").absolute()
FETCH_TIMEOUT_S = 180
FLAGS = ["-O3", "-std=gnu11", "-Wall", "-pthread", "-fvisibility=hidden", "-ffp-contract=off"]
"""Without the last, a processor that can fuse a product with a sum would round otherwise."""


def extension(name: str, folder: str, libraries: list[str]) -> Extension:
    return Extension(
        name,
        sources=sorted(map(str, Path(folder).glob("*.c"))),
        depends=sorted(map(str, Path(folder).glob("*.h"))),
        libraries=libraries,
        extra_compile_args=FLAGS,
    )


def archives(prefix: Path) -> list[str]:
    """OpenSSL's two static libraries in the order of linking, or none."""
    for folder in ("lib", "lib64"):
        pair = [prefix / folder / name for name in ("libssl.a", "libcrypto.a")]
        if all(map(Path.exists, pair)):
            return list(map(str, pair))
    return []


def fetch_openssl() -> Path:
    """conda-forge's static build, by the first conda client that works."""
    package = f"libopenssl-static=={PINNED_OPENSSL}"
    for client in filter(None, map(shutil.which, ("micromamba", "mamba", "conda"))):
        if archives(FETCHED):
            break
        command = [client, "create", "--quiet", "--yes", "--prefix", str(FETCHED)]
        command += ["--override-channels", "--channel", "conda-forge", package]
        try:
            subprocess.run(command, check=True, timeout=FETCH_TIMEOUT_S, stdin=subprocess.DEVNULL)
        except (OSError, subprocess.SubprocessError):
            shutil.rmtree(FETCHED, ignore_errors=True)
    if not archives(FETCHED):
        raise SystemExit(
            f"Could not fetch {package} from conda-forge. It takes a working micromamba, mamba or "
            "conda. Unset SWARMFILL_OPENSSL to use the system's OpenSSL."
        )
    return FETCHED


def static_openssl() -> Path | None:
    """The folder of the OpenSSL to link in. None for the system's, which its maker patches.

    The pinned one encrypts up to four times faster than 3.0. It is not the default, since it takes
    a network and gets no patches. Ask for it where the system has 3.0: journal/cipher.md.
    """
    chosen = os.environ.get("SWARMFILL_OPENSSL") or "system"
    if chosen == "system":
        return None
    if chosen == "conda-forge":
        return fetch_openssl()
    if not archives(Path(chosen)):
        raise SystemExit(
            f"SWARMFILL_OPENSSL is {chosen!r}, which has no lib/libssl.a and "
            "lib/libcrypto.a. Name such a folder, or `system` or `conda-forge`."
        )
    return Path(chosen)


class Build(build_ext):
    def build_extension(self, ext: Extension) -> None:
        self.force = self.compiler.force = True  # No file's date shows a change of OpenSSL.
        if ext is native and (prefix := static_openssl()):
            ext.libraries = ["dl", "m"]
            ext.extra_objects = archives(prefix)
            ext.include_dirs = [str(prefix / "include")]
            ext.define_macros = [("STATIC_OPENSSL", "1")]
            # Python's `ssl` has another OpenSSL, and neither may see the other's symbols.
            ext.extra_link_args = ["-Wl,--exclude-libs,ALL"]
        super().build_extension(ext)


native = extension("swarmfill._native", "native/core", ["ssl", "crypto", "dl", "m"])
forwarder = extension("swarmfill.lab._forwarder", "native/forwarder", ["m"])
setup(ext_modules=[native, forwarder], cmdclass={"build_ext": Build})
