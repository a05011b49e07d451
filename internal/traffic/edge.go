package traffic

// EdgeID identifies an edge across all shards. IDs start at 1 and are never reused.
type EdgeID uint32

// Edge is a roster entry.
type Edge struct {
	ID     EdgeID `json:"id"`
	Name   string `json:"name"`
	Region string `json:"region"`
	// PeakPacketRate is the most packets per second that the edge's hardware is
	// expected to receive. Zero selects DefaultPeakPacketRate.
	PeakPacketRate float64 `json:"peak_packet_rate,omitempty"`
	// Directions are those in which the edge has traffic. Zero means both.
	Directions DirectionSet `json:"directions,omitzero"`
}

// HasTraffic reports whether an answer about direction is incomplete without a count from e.
func (e *Edge) HasTraffic(direction Direction) bool {
	return e.Directions == 0 || e.Directions.Contains(direction)
}

// IsUpdatedBy reports whether other is the same edge with another region or other directions.
func (e *Edge) IsUpdatedBy(other *Edge) bool {
	return e.ID == other.ID && (e.Region != other.Region || e.Directions != other.Directions)
}

// DefaultPeakPacketRate is the PeakPacketRate of an edge that states none.
const DefaultPeakPacketRate = 3e6

// Reason states why an edge is missing from an answer, or degraded in it.
type Reason string

// Reasons for which an edge is missing: its loss is unknown, so it adds nothing to an estimate.
const (
	ReasonNoSummary             Reason = "no_summary"
	ReasonStartedMidEpoch       Reason = "started_mid_epoch"
	ReasonPaused                Reason = "paused"
	ReasonDeadInput             Reason = "dead_input"
	ReasonEgressDrops           Reason = "egress_drops"
	ReasonClockOffset           Reason = "clock_offset"
	ReasonClockStep             Reason = "clock_step"
	ReasonUnknownSamplingRate   Reason = "unknown_sampling_rate"
	ReasonNoTemplate            Reason = "no_template"
	ReasonSequenceGap           Reason = "sequence_gap"
	ReasonSilentExporter        Reason = "silent_exporter"
	ReasonUnsupportedRecords    Reason = "unsupported_records"
	ReasonWrongLayer            Reason = "wrong_layer"
	ReasonIdentityConflict      Reason = "identity_conflict"
	ReasonConfigurationMismatch Reason = "configuration_mismatch"
	ReasonShardUnreachable      Reason = "shard_unreachable"
	ReasonShardRefused          Reason = "shard_refused"
	ReasonPullLimited           Reason = "pull_limited"
	ReasonNotRetained           Reason = "not_retained"
	ReasonNotRecorded           Reason = "not_recorded"
)

// Reasons for which an edge is degraded: it is covered, and the answer is partial.
const (
	// ReasonCountedLoss makes upper bounds grow by the edge's loss.
	ReasonCountedLoss Reason = "counted_loss"
	// ReasonClockUnverified states that some of the edge's counts may belong to the adjacent epochs. No bound allows for that.
	ReasonClockUnverified Reason = "clock_unverified"
	// ReasonDelayExceeded states that a flow was exported later than its exporter's max_delay. No bound allows for that.
	ReasonDelayExceeded Reason = "delay_exceeded"
	// ReasonTemplateUnconfirmed states that records were decoded by a template or a rate that a lost datagram may have replaced. No bound allows for that.
	ReasonTemplateUnconfirmed Reason = "template_unconfirmed"
	// ReasonUnboundedLoss states that the edge lacks an unknown part of its traffic, such as that of a silent exporter.
	// Its counts are stored and added as those of a degraded edge, but an answer lists it as missing, since no upper bound holds.
	ReasonUnboundedLoss Reason = "unbounded_loss"
	// ReasonLateEvidence states that the edge has learned after the seal that its counts may be wrong. No bound allows for that.
	ReasonLateEvidence Reason = "late_evidence"
)

// IsDegradation reports whether an edge that has r in a single epoch is counted.
func (r Reason) IsDegradation() bool {
	return r == ReasonCountedLoss || r == ReasonClockUnverified || r == ReasonDelayExceeded || r == ReasonTemplateUnconfirmed || r == ReasonLateEvidence ||
		r == ReasonUnboundedLoss || r == ReasonIdentityConflict
}
