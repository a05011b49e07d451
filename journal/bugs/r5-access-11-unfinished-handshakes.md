# access-11 (J2): unfinished handshakes kept edges out

The tester of access reproduced it. The ingest port pinned a connection at the server's first write, which any ClientHello causes. With 1,024 open files, 257 such clients filled the port for 15 s at a time.

A connection is now pinned when one of its calls proves an edge's or a relay's token, or an acceptable join. At the limit, the oldest other connection is closed. That also covers a client that finishes the handshake and then stays silent for 150 s.

`TestUnauthenticatedClientsNeitherExcludeNorDisplaceAnEdge` shows it. An edge can still be displaced if the port's spare connections turn over within the three round trips until its first call.
