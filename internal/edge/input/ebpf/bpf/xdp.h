// An XDP program that counts the packets that the operator's program drops, which never reach the TCX hook. The
// operator's program tail-calls it instead of returning XDP_DROP. See xdp_linux.go and journal/xdp-drops.md.

#pragma once

#include "batches.h"

static __noinline void load_xdp_snapshot(struct xdp_md *context, struct cpu_state *state, struct sample *sample)
{
	__u64 length = limit_length(state->last_bytes, LONG_SNAPSHOT_BYTES);

	sample->snapshot_bytes = length;
	if (bpf_xdp_load_bytes(context, 0, sample->snapshot, length))
		sample->snapshot_bytes = 0;
	trim_snapshot(sample);
}

// count_drop shares a CPU's state with sample_packet. Both run with soft interrupts disabled, so they never interleave.
SEC("xdp")
int count_drop(struct xdp_md *context)
{
	__u64 length = bpf_xdp_get_buff_len(context);
	struct cpu_state *state = find_state();

	// Generic XDP gets an offloaded buffer whole, without its segment size. The process reports it as loss.
	if (length > settings.max_packet_bytes) {
		state->oversized_packets++;
		state->oversized_bytes += length;
		return XDP_DROP;
	}
	state->last_bytes = length;
	update_epoch(state);
	state->dropped_packets++;
	state->dropped_bytes += RELOAD(state->last_bytes);
	state->counters.bytes += RELOAD(state->last_bytes);
	if (__builtin_expect(++state->counters.packets < state->gap_end, 1))
		return XDP_DROP;

	select_segments(state, state->counters.packets);
	if (count_samples(state) != 0) {
		struct sample *sample = find_next_sample(state);

		load_xdp_snapshot(context, state, sample);
		publish_sample(state, sample, 0);
	}
	flush_if_due(state);
	return XDP_DROP;
}
