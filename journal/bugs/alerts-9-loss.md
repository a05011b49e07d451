# alerts-9 and alerts-10: loss was understated

**Found by** the review of the alerts. A flood that overflowed a sampling edge's ring fired no alert of either kind. An alert also cleared when its edge lost 90% of the flood and then stopped. That loss in a late epoch is never evaluated was a lead.

**Cause.** A lost sample counted as one packet. A missing edge's last rate was its estimate, without its loss. Only the newest epoch's loss was read.

**Fix.** A degraded edge's gap carries the packets that its lost samples stood for. Its last rate includes its loss, and a late epoch fires a late loss alert.

**Tests.** `TestLostSamplesCountAsThePacketsThatTheyStoodFor`, `TestEdgeThatStopsKeepsItsLossInItsLastRate`, `TestLossInALateEpochFiresALateAlert`.

**Cost.** An edge that stops while it loses more than a threshold holds that rule's alerts. The loss is not known if the edge's last epoch has to be pulled.
