# `query` rounded JSON numbers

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

**Not fixed.** A selected string is compared without its quotes, so `"1"` equals `1`. Within an object or array they differ. Patterns
and logged votes need the bare text, and marking the type would make a false divergence of two releases that print one 64-bit integer
in those two forms. It was not attempted.
