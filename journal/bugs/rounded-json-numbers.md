# `query` rounded JSON numbers

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** Balances of 1000000000.00000001 and 1000000000.00000002 compared as equal. A response with a `Content-Length` of 2^64
- 1 ended `simulate` with an internal error.

**Cause.** The canonical form of a `field` was encoded from doubles. `http.client` raises `OverflowError` for that length.

**Fix.** A number that the shortest form of its double does not state exactly is kept as a normalized decimal. Other numbers keep
their encoding, and so do the values in stored bundles. The impossible length is an incomplete response.

**Cost.** Two builds that print one double with different numbers of digits now diverge.

**Test.** `test_json_numbers_are_compared_without_rounding` and `test_response_with_an_impossible_length_is_no_answer` in
`tests/native/test_compared_values.py`.

**Second fault.** An independent model tester of the daemons got a false divergence from `1001` and `1001.0`: only numbers with a
fraction or exponent were normalized. Whole numbers of up to 309 digits now have the form of an integer. The same test covers it.

**Third fault.** An independent model tester of that fix found that a stored divergence with the value `1002.0` no longer replayed.
New recordings now say that numbers are normalized, and an earlier one replays with the earlier notation. A flag in every new genesis
would have needed a new version of the plug-in. `test_finding_that_has_a_whole_number_as_a_fraction_still_replays` uses a bundle of
b9eb912. A bundle without a recording gets the new notation. Another tester found that b9eb912 had also rounded long decimals, so
the earlier notation is that of doubles (`test_finding_that_has_a_rounded_decimal_still_replays`). The recordings of ba1e568, which
compared them exactly, cannot be told from those. A finding of that commit with a value beyond a double's precision does not replay.

**Fourth fault.** A selected string was compared without its quotes, so `"1"` equaled `1`, a missed divergence. Quoting the string
was rejected: it would make a false divergence between a build that logs its values and one that is queried, and logged votes
need the bare text. The record keeps its text, and has the JSON type in its argument. The oracle splits a text only if builds that
select the same fields gave it both types. A build that reads that text in another way is on neither side. The fields of the decision and of
its results are matched separately, after a model tester hid the decision's type behind another field for the results.

That costs another trace digest for each run with a `field`, and a key `compares_value_types` in a daemon's recorded inputs, which earlier
releases cannot read. A recording without it replays without types. The tests are `test_string_differs_from_another_type_with_its_text`
and the four after it, one with a bundle of 091e11e.
