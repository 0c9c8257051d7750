# Clients without a token stopped every write

**Found by** an independent test of access.

**Symptom.** 60 requests for `/ping` that announced a body of 1 MiB and sent a byte now and then made every write 503.

**Cause.** An announced body was charged to the memory that all requests share, on routes for anyone too. A read token had the same hold.
Strangers could also take all 1,024 connections.

**Fix.** A route for anyone reads no body. Readers have a budget of their own. When all connections are taken, a new one replaces the
oldest that has shown no token.

**Cost.** Readers' bodies can take as much memory again as writers'.

**Tests.** `ABodyThatAStrangerOrAReaderAnnouncesHoldsNothingThatAWriterNeeds` and `StrangersGiveWayToAClientWithAToken` in
`http_server_test.cc`. `ConnectionPastTheLimitIsToldWhy` now fills the places with clients that have a token.
