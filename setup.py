"""Builds the native modules. Everything else is declared in pyproject.toml."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

FAST_OPENSSL = (3, 1)
"""The first version whose AES-GCM uses the vector AES instructions."""
FETCHED = Path("build/openssl").absolute()
FETCH_TIMEOUT_S = 180


def extension(name: str, folder: str, libraries: list[str]) -> Extension:
    return Extension(
        name,
        sources=sorted(map(str, Path(folder).glob("*.c"))),
        depends=sorted(map(str, Path(folder).glob("*.h"))),
        libraries=libraries,
        extra_compile_args=["-O3", "-std=gnu11", "-Wall", "-pthread", "-fvisibility=hidden"],
    )


def archives(prefix: Path) -> list[str]:
    """OpenSSL's two static libraries in the order of linking, or none."""
    for folder in ("lib", "lib64"):
        pair = [prefix / folder / name for name in ("libssl.a", "libcrypto.a")]
        if all(map(Path.exists, pair)):
            return list(map(str, pair))
    return []


def system_openssl(compiler: list[str]) -> tuple[int, ...]:
    """The version of the headers that the compiler finds by itself. Empty if there are none."""
    source = "#include <openssl/opensslv.h>\nOPENSSL_VERSION_MAJOR.OPENSSL_VERSION_MINOR"
    done = subprocess.run([*compiler, "-E", "-"], input=source, text=True, capture_output=True)
    found = re.search(r"(\d+)\s*\.\s*(\d+)\s*\Z", done.stdout)
    return tuple(map(int, found.groups())) if found else ()


def fetch_openssl() -> bool:
    """Gets conda-forge's static build, if this machine has a conda client that reaches it."""
    client = next(filter(None, map(shutil.which, ("micromamba", "mamba", "conda"))), None)
    if archives(FETCHED) or not client:
        return bool(archives(FETCHED))
    command = [client, "create", "--quiet", "--yes", "--prefix", FETCHED]
    command += ["--override-channels", "--channel", "conda-forge", "libopenssl-static>=3.5"]
    try:
        subprocess.run(command, check=True, timeout=FETCH_TIMEOUT_S, stdin=subprocess.DEVNULL)
    except subprocess.SubprocessError:
        shutil.rmtree(FETCHED, ignore_errors=True)
    return bool(archives(FETCHED))


class Build(build_ext):
    def build_extension(self, ext: Extension) -> None:
        self.force = self.compiler.force = True  # No file's date shows a change of OpenSSL.
        if ext is native and (prefix := self.static_openssl()):
            ext.libraries = ["dl"]
            ext.extra_objects = archives(prefix)
            ext.include_dirs = [str(prefix / "include")]
            ext.define_macros = [("STATIC_OPENSSL", "1")]
            # Python's `ssl` has another OpenSSL, and neither may see the other's symbols.
            ext.extra_link_args = ["-Wl,--exclude-libs,ALL"]
        super().build_extension(ext)

    def static_openssl(self) -> Path | None:
        """The folder of the OpenSSL to link in. None for the system's, which its maker patches."""
        chosen = os.environ.get("SWARMFILL_OPENSSL")
        if chosen == "system":
            return None
        if chosen == "conda-forge":
            if not fetch_openssl():
                raise SystemExit("Could not fetch OpenSSL. It takes micromamba, mamba or conda.")
            return FETCHED
        if chosen:
            if not archives(Path(chosen)):
                raise SystemExit(
                    f"SWARMFILL_OPENSSL is {chosen!r}, which has no lib/libssl.a and "
                    "lib/libcrypto.a. Name such a folder, or `system` or `conda-forge`."
                )
            return Path(chosen)
        if system_openssl(self.compiler.compiler_so) >= FAST_OPENSSL:
            return None
        if fetch_openssl():
            return FETCHED
        self.warn(
            "The system's OpenSSL is older than 3.1, so fast links will take more CPU. "
            "With micromamba, mamba or conda on the PATH, the build fetches a current one."
        )
        return None


native = extension("swarmfill._native", "native/core", ["ssl", "crypto", "dl"])
forwarder = extension("swarmfill.lab._forwarder", "native/forwarder", ["m"])
setup(ext_modules=[native, forwarder], cmdclass={"build_ext": Build})
