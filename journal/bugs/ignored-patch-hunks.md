# `clients build --patch` ignored hunks

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** A diff that changed a source file and the recipe's build tags gave a build without those tags, and exit code 0.

**Cause.** Recipes, `settings.toml` and the fetch scripts are read before patches apply. The stubs of the Tendermint adapter had
the same fault: the fetch copies them into `vendor`.

**Fix.** A patch of the former files is refused. The adapter's build command copies the stubs again.

A second tester found the same in etcd: a diff that raised bbolt in `server/go.mod` gave the old bbolt. Go reads a dependency's requirements
from its download cache, and never from the patched copy. That build now fails, and names the `go.mod` that has an effect.

**Test.** `test_patch_of_a_go_mod_that_go_ignores_is_refused` and
`test_patch_of_a_file_that_is_read_before_patching_is_refused` in `tests/builder/test_build_inputs.py`, and the stub
case of `test_patch_reaches_the_fetched_sources_of_one_client`.
