# `clients build --patch` ignored hunks

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** A diff that changed a source file and the recipe's build tags gave a build without those tags, and exit code 0.

**Cause.** Recipes, `settings.toml` and the fetch scripts are read before patches apply. The stubs of the Tendermint adapter had
the same fault: the fetch copies them into `vendor`.

**Fix.** A patch of the former files is refused. The adapter's build command copies the stubs again.

**Test.** `test_patch_of_a_file_that_is_read_before_patching_is_refused` in `tests/builder/test_build_inputs.py`, and the stub
case of `test_patch_reaches_the_fetched_sources_of_one_client`.
