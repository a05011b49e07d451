// The epoch of a packet, and its counters.

#pragma once

#include "gaps.h"

#define EPOCH_NS 10000000000ULL
// Within this time before a boundary, every packet reads the clock. It spans 10 ticks at HZ=100.
#define BOUNDARY_GUARD_NS 100000000ULL
// The process observes the load in intervals of INTERVAL_NS, one of which ends INTERVAL_LEAD_NS before a boundary.
#define INTERVAL_NS 500000000ULL
#define INTERVAL_LEAD_NS 100000000ULL

static __always_inline struct counters *find_saved_counters(struct cpu_state *state)
{
	// Without CAP_PERFMON, an index must have the same range on every path, also on a mispredicted one.
	return add_offset(state->saved_counters, RELOAD(state->index) % COUNTER_COUNT * sizeof(struct counters));
}

// select_counters makes state->counters those of the epoch at index. The exchanges are memory barriers.
static __noinline void select_counters(struct cpu_state *state, __u64 index)
{
	if (index == state->index)
		return;
	__sync_lock_test_and_set(&state->sequence, state->sequence + 1);
	*find_saved_counters(state) = state->counters;
	state->other_packets += state->counters.packets;
	state->index = index;
	barrier();
	state->counters = *find_saved_counters(state);
	state->other_packets -= state->counters.packets;
	__sync_lock_test_and_set(&state->sequence, state->sequence + 1);
}

// start_epoch latches the epoch's rate, and draws a new gap that starts at the current packet.
static __noinline void start_epoch(struct cpu_state *state, __u64 epoch)
{
	__u64 index = epoch % OPEN_EPOCH_COUNT;
	volatile struct schedule *schedule = &settings.schedules[index];

	if (schedule->epoch != epoch) {
		select_counters(state, OPEN_EPOCH_COUNT);
		state->jiffies = 0, state->skip_jiffies = 0, state->epoch = 0, state->gap_end = -1;
		return;
	}
	select_counters(state, index);
	state->epoch = epoch;
	state->version = __sync_fetch_and_or(&schedule->version, VERSION_LATCHED) | VERSION_LATCHED;
	volatile struct gap_table *table = &schedule->tables[state->version / 2 % 2];

	state->overflow_threshold = table->overflow;
#pragma unroll
	for (int digit = 0; digit < GAP_DIGIT_COUNT; digit++)
		state->digit_thresholds[digit] = table->digits[digit] >> 31;
	state->gap_end = state->charged_packets = state->counters.packets;
	draw_gap(state);
}

// mark_interval lets a process that has slept learn how many packets each interval had.
static __noinline void mark_interval(struct cpu_state *state, __u32 interval)
{
	__u32 packet_count = state->counters.packets + state->other_packets;
	__u64 *mark = add_offset(state->marks, interval % MARK_COUNT * sizeof(*mark));

	*mark = (__u64)interval << 32 | packet_count;
	state->interval = interval;
}

static __always_inline void read_clock(struct cpu_state *state, __u64 jiffies)
{
	__u64 now = bpf_ktime_get_tai_ns() - settings.tai_offset_ns, epoch = now / EPOCH_NS;

	state->jiffies = now - epoch * EPOCH_NS < EPOCH_NS - BOUNDARY_GUARD_NS ? jiffies : 0;
	state->now_ns = now;
	state->offset_ms = (now - epoch * EPOCH_NS) / 1000000;
	state->has_copies = settings.has_ipsec | settings.redirect_indexes[0];
	state->skip_jiffies = state->has_copies ? 0 : state->jiffies;
	state->charge_packets = settings.charge_packets;
	// After a clock step, an epoch can be scheduled a second time.
	if (epoch != state->epoch || settings.schedules[epoch % OPEN_EPOCH_COUNT].version != state->version)
		start_epoch(state, epoch);
	__u32 interval = (RELOAD(state->now_ns) + INTERVAL_LEAD_NS) / INTERVAL_NS;

	if (interval != state->interval)
		mark_interval(state, interval);
}

// update_epoch reads the clock at most once a tick, except just before a boundary.
static __always_inline void update_epoch(struct cpu_state *state)
{
	__u64 jiffies = bpf_jiffies64();

	if (__builtin_expect(jiffies != state->jiffies, 0))
		read_clock(state, jiffies);
}
