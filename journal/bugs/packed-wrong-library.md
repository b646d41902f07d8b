# `clients pack` stored the distribution's library

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** Two releases that compute different checksums on the host were `clean`. Both builds held the distribution's
`libz.so.1`, not their own.

**Cause.** The packer searched only the direct dependent's run path and five fixed directories. The loader also applies the
`DT_RPATH` of every object up to the executable, `LD_LIBRARY_PATH` and `ld.so.conf`.

**Fix.** `runtimes/native/library_search.py` follows the order of ld.so(8). Asking the loader itself was rejected: it selects
`glibc-hwcaps` variants for the host's processor. Three more silent replacements are closed: `--library libz.so.1.3` did not
satisfy `libz.so.1`, a search path with `$LIB` was skipped, and two executables with different libraries of one name shared the
first. The command prints the source of each library.

A second tester got the same `clean` with a plug-in that also needs the library. The packer resolved the plug-in's needs before the
executable's indirect ones, whereas the loader finishes the executable first. It now does so too. The order of two plug-ins is unknown, so
they must agree on each name. That change first left a needed library out of
this order if `--library` or `--data` also named it, which the tester of the fix showed. A `--library` that a file of `--data` would hide is an error too, as are two of one name.

Two leads of those testers were real too. Any file of `--data` with a library's name counted as that library, even a text file, so
the build lacked it and every node failed. It now counts only where the client's loader finds it. A different library of that
name elsewhere in the data is an error, since the host's could silently replace it. And a `glibc-hwcaps/x86-64-v2` variant,
which every supported host prefers, was ignored for the baseline, or else for the distribution's library. It is now packed. A directory
that has only a higher variant is an error.

A model tester of this fix had a data library in /usr/lib/x86_64-linux-gnu refused. In a default directory, it now replaces the one that the host has there,
except between lib64 and multiarch directories, which another tester showed that no loader searches together.

A tester also had `--data /usr/lib/python3.11` refused for `python.o`. An ELF file that no x86-64 loader accepts is now plain data.

**Test.** `tests/native/test_library_search.py`, which also runs the executables on the host.
