// The way of a sample to the process. Each CPU collects samples in a batch, and copies that to the ring when it
// is full. The process also reads the partly filled batches, which it maps. See batches_linux.go.

#pragma once

#include "epochs.h"
#include "gaps.h"
#include "headers.h"

#define POSITION_OFFSET_MASK 0xffff
#define LENGTH_BITS 21
#define SNAPSHOT_LENGTH_BITS 9
#define MIN_WAKEUP_INTERVAL_NS 100000000ULL

// A sample ends after its snapshot, padded to 8 bytes.
struct sample {
	__u32 epoch;
	// offset_ms is the time since the epoch's start, and early by up to one tick.
	__u16 offset_ms;
	// The bits above SNAPSHOT_LENGTH_BITS are 0 if snapshot is the start of the frame. In a compact snapshot they
	// are the protocol, TCP or UDP, and in the top bit TCP's flag AE. That has both addresses, both ports, the IP
	// header's length field and TTL, and the other TCP flags. An IPv4 sample then takes half a cache line.
	__u16 snapshot_bytes;
	// From the low bits, with LENGTH_BITS each: the length of the last or only segment, or 0 if that is not
	// sampled; the length of the other segments; and how many of those are sampled. The top bit is set if
	// the first segment is not sampled.
	__u64 segments;
	__u64 snapshot[LONG_SNAPSHOT_BYTES / 8];
};

_Static_assert(sizeof(struct sample) <= MAX_SAMPLE_BYTES, "a sample must fit in MAX_SAMPLE_BYTES");

struct {
	__uint(type, BPF_MAP_TYPE_RINGBUF);
} samples SEC(".maps");

// has_ordered_stores is set if other CPUs see a CPU's stores in program order, as on x86.
const volatile __u64 has_ordered_stores;

// publish_position orders its store after the earlier stores and before the later ones.
static __always_inline void publish_position(struct cpu_state *state, __u64 position)
{
	barrier();
	if (has_ordered_stores)
		state->position = position;
	else
		__sync_lock_test_and_set(&state->position, position);
	barrier();
}

// limit_length returns length if that is from 1 to limit, and otherwise limit.
static __always_inline __u64 limit_length(__u64 length, __u64 limit)
{
	__u64 last_offset = length - 1;

	// The compiler must keep this form: the verifier of Linux 6.1 derives no range from a test for 0.
	asm volatile("" : "+r"(last_offset));
	if (last_offset >= limit)
		last_offset = limit - 1;
	asm volatile("" : "+r"(last_offset));
	return last_offset + 1;
}

// trim_snapshot shortens a snapshot to the result of measure_snapshot, and returns that. A frame
// too short for measure_snapshot stays whole, whatever the stale bytes make it return.
static __always_inline __u64 trim_snapshot(struct sample *sample)
{
	__u64 limit = measure_snapshot((__u8 *)sample->snapshot);

	if (limit < sample->snapshot_bytes)
		sample->snapshot_bytes = limit;
	return limit;
}

// flush_batch ignores a full ring. The reader finds the loss by comparing counters.samples with what it read.
static __noinline void flush_batch(struct cpu_state *state, int should_wake)
{
	__u64 length = state->position & POSITION_OFFSET_MASK;

	// The draw comes first, because the query is a helper call.
	if ((draw_random(state) & settings.wakeup_mask) < length &&
	    bpf_ringbuf_query(&samples, BPF_RB_AVAIL_DATA) >= settings.wakeup_bytes)
		should_wake = 1;
	length = RELOAD(state->position) & POSITION_OFFSET_MASK;
	if (length <= sizeof(state->batch))
		bpf_ringbuf_output(&samples, &state->cpu_index, length + 2 * sizeof(__u64),
		                   should_wake ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP);
	publish_position(state, (state->position | POSITION_OFFSET_MASK) + 1);
}

// count_samples adds the segments that select_segments chose to the counters, and returns their number.
static __always_inline __u32 count_samples(struct cpu_state *state)
{
	__u32 sample_count = state->sampled_full_count + state->is_last_sampled;

	state->counters.samples += sample_count;
	return sample_count;
}

// find_next_sample returns the free space of a batch that is not full. The process does not read it.
static __always_inline struct sample *find_next_sample(struct cpu_state *state)
{
	return add_offset(state->batch, state->position & (BATCH_BYTES - 8));
}

// publish_sample appends the result of find_next_sample, once that has the current buffer's snapshot.
static __always_inline void publish_sample(struct cpu_state *state, struct sample *sample, __u64 is_first_skipped)
{
	__u64 full_segments = is_first_skipped << LENGTH_BITS | state->sampled_full_count;

	sample->segments = (full_segments << LENGTH_BITS | state->full_bytes) << LENGTH_BITS |
	                   (__u64)state->last_bytes * state->is_last_sampled;
	sample->epoch = state->epoch;
	sample->offset_ms = state->offset_ms;
	__u64 snapshot_bytes = RELOAD(sample->snapshot_bytes) % (1 << SNAPSHOT_LENGTH_BITS);

	publish_position(state, state->position + 2 * sizeof(__u64) + (snapshot_bytes + 7) / 8 * 8);
}

// charge_load charges this CPU's packets to the load limit, and reports whether to wake the process.
static __always_inline int charge_load(struct cpu_state *state)
{
	volatile struct load_limit *limit = &settings.load_limit;
	__u64 packet_count = state->buffer_end - state->charged_packets, now = state->now_ns;

	if (packet_count < state->charge_packets)
		return 0;
	state->charged_packets = state->buffer_end;
	// The second condition fails after the clock has stepped back.
	if (now < limit->next_wakeup_ns && now + 2 * MIN_WAKEUP_INTERVAL_NS > limit->next_wakeup_ns)
		return 0;
	__u64 refilled = limit->refilled_ns;

	refilled = (refilled > now ? refilled : now) + packet_count * limit->packet_cost / 1024;
	if (refilled <= now + limit->burst_ns) {
		limit->refilled_ns = refilled;
		return 0;
	}
	limit->next_wakeup_ns = now + MIN_WAKEUP_INTERVAL_NS;
	limit->refilled_ns = now + limit->burst_ns;
	limit->wakeup_count++;
	return 1;
}

// flush_if_due flushes a batch that is full, or whose CPU exceeds the load limit.
static __always_inline void flush_if_due(struct cpu_state *state)
{
	int should_wake = charge_load(state);

	if (should_wake || state->position & BATCH_BYTES)
		flush_batch(state, should_wake);
}
