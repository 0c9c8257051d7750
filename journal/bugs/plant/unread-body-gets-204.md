# A write whose body was not read got 204

**Found by** an independent test of the plant.

**Symptom.** A write with a body and no length, or with `Transfer-Encoding: chunked, identity`, got 204, and nothing was saved.

**Cause.** The HTTP parser takes such a request to have no body, and an empty write succeeds.

**Fix.** Any transfer coding but `chunked` gets 400 on every route. A write with neither a length nor a coding gets 400. Refusing that on
all routes for writers was tried, and dropped: `curl -X POST '/query?q=...'` sends no length. A delete overlooked parameters in its body,
which would widen it, and now refuses a body.

**Tests.** `ABodyInAnUnknownTransferCodingIsRefused` in `http_server_test.cc`, and `tests/test_careless_clients.py`.
