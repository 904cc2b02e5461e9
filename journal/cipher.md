# Getting a fast cipher to users

AES-GCM took 40% of a transfer's CPU with OpenSSL 3.0, which Debian 12 and Ubuntu 22.04 and 24.04 ship.
One core of an AMD EPYC (Zen 5), by `openssl speed -bytes 16384 -evp aes-128-gcm`:

| OpenSSL | 3.0.19 | 3.1.8 | 3.6.4 | 4.0.1 |
| --- | ---: | ---: | ---: | ---: |
| GB/s | 4.4 | 16 | 18 | 18 |
| with AVX-512 masked | 4.6 | | 4.8 | 4.7 |

We had taken the gain to be recent. It came in 3.1, and it needs AVX-512 with VAES. Zen 3 has VAES
without AVX-512, and gains nothing from any of these versions.

## The options

| route | for | against |
| --- | --- | --- |
| the system's library | Its maker patches it. Needs only PyPI. | 3.0 on many machines: 0.99 to 1.14 core-seconds for each GB on loopback, against 0.62 to 0.76. |
| conda-forge's `libopenssl-static` | A current release, fetched in seconds. The wheel is 2.9 MB. | Needs a conda client. Only a new build patches it. |
| conda-forge's shared 4.0 | | No faster than 3.6, and a shared 3.6 has the name of the library that Python's `ssl` loads. |
| AWS-LC | | Its `ssl.h` has no callbacks for TLS 1.3's external keys, and the copy in `awscrt`'s source lacks libssl. |
| Intel's `ipp-crypto-static`, from PyPI | Needs only PyPI. | It has no TLS, so we would write an OpenSSL provider, with its nonces and tags. x86 only. Not built. |
| kernel TLS | Saves a copy at each end. | A module that is often absent, as it was on our machines, so it could not be measured. The speed would be the kernel's to decide. |
| compiling OpenSSL during the build | | Minutes, Perl, and a download from beyond PyPI. |

## The choice

A plain build uses the system's OpenSSL and no network. `make wheel` always carries conda-forge's, as
`cryptography`'s wheels carry their own, and `doctor` names the hosts that have the slow cipher. So `pip install .` on
Ubuntu 24.04 gets the slow one.

At 8fad8a0 the build fetched a current one by itself whenever the system's was 3.0 and a conda client was on the
path. That was wrong in four ways. It went to the network under `pip install --no-index`. It took whatever version
was newest, so two builds of one commit differed. It kept that copy through every rebuild, so it then went stale
where no updater looks. And a `conda` that could not start ended the build. The version is now pinned in
`setup.py` and is part of the folder's name, so raising the pin fetches again.

Two things had to be right in a static build. Its symbols are hidden, or Python's `ssl` and ours could
each bind to half of the other. And it loads no `openssl.cnf`: the path that is compiled in is the
build's folder, where another user of the target machine might put a file that names a module to load.
That also means that it ignores the system's cipher policy. `SWARMFILL_OPENSSL=system` is for those who
need one.

The fuzzer's donor uses the system's library, so a static build is tested against another version.

## What it gives on loopback

With both ends on 8 cores, one run of an earlier version reached 11.9 GB/s. We could not repeat that: on a later
day, versions before and after the work on crowds gave 7.8 to 8.9 on an idle machine. In a profile of the streams of
a 24 GB join, copies in user space took 3.7 core-seconds, sealing and opening 3.1, hashes 2.7, and the kernel's copies 1.9.
OpenSSL's record layer made two of those copies, until the streams [framed their own records](cost-of-a-byte.md#framing-the-records-ourselves).
