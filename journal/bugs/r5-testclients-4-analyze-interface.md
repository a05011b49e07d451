# `analyze --interface` counted an exact 0

**Found by** the tester of the clients and connectors, with a pcapng file of eth0 and eth1.

**Cause.** The reader ignored `if_name`, so every frame had the interface `none`.

**Fix.** A frame has its interface's name. A query that reads the field is refused if a frame has none, or has Linux's pseudo-interface `any`.

**Tests.** `TestInterfaceIsCountedOnlyIfTheCaptureNamesIt`. `TestEveryDimensionIsExact` expected `none`, and now counts two named interfaces.
