# Chance decided which packed daemon a release replaced

Date: 2027-01-09

**Found by** a model developer who wrote a test for the known issue about packs that differ in one script.

**How it showed.** Two dynamically linked daemons disagreed. The next campaign dropped the correct one, kept the faulty one, and added its successor with the same bug.
The finding was `fixed`. For 8 amounts of the error, the successor passed for that of the correct build 4 times, and the true fix was recognized 4 times.
With static builds, these counts were 0 and 8.

**Cause.** Similarity was estimated on the ZIP archive, in which a changed file shares no fragment with its predecessor. The compressed sizes and the sample of
the MinHash then decided. A script was also one fragment, so its releases shared nothing even without compression.

**Fix.** Fragments come from the unpacked files, and also end at a newline. Between two releases, the exact count of shared fragments decides instead of the estimated share,
which favors the smaller build. The counts above are now 0 and 8 for packs too. For 24 chains of patches to the C client, in WebAssembly and native, no answer changed.

**What remains.** Content cannot show descent if a build resembles the other release more than its predecessor. A revert is then `inconclusive`, and a faulty build that restores
most of the removed correct one passes for its fix (`test_faulty_build_that_resembles_the_removed_correct_one_is_no_fix`, an expected failure). Two small patches that cancel each
other's shift of addresses did that in 2 of the 12 native chains.

| Option | Why not |
|---|---|
| Require that the build has none of the other release's own fragments | Every fix restores some. Of the 4 true fixes that these chains recognize, none would remain. |
| Use the client names | A rolling campaign keeps its names while the files move between them. |

**Cost.** A pack is unpacked once more in each process that tests a fix.

**Tests.** `test_packed_build_descends_from_the_one_whose_code_it_has`, `test_pack_descends_from_the_one_whose_script_lines_it_has`.
