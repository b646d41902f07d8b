# Invalid headers got no error object

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**Symptom.** A false `Content-Encoding` gave status 500, a `Content-Length` of 30 digits plain text, and one of 2^40 for a build
no reply.

**Cause.** aiohttp raises its own exception for a body that does not decode, and answers a parser error without any middleware. A
build's size was checked only while it arrived.

**Fix.** They give 400, 400 and 413, each with the error object.

**Test.** `test_invalid_header_gets_an_error_object` in `tests/cluster/test_access.py`.
