// Bernoulli sampling by geometric gaps.
//
// If each packet is skipped with probability q, the number of skipped packets before a sample has independent
// binary digits: digit j is 1 with probability q^(2^j) / (1 + q^(2^j)). With probability q^256, the overflow, the
// number has more than 8 digits. The gap then ends after 256 packets without a sample, and the next is drawn anew.

#pragma once

#include "state.h"

// The most iterations that bpf_loop allows, which exceeds the segments of any buffer.
#define MAX_LOOP_COUNT (1 << 23)

// draw_random returns the next output of SplitMix64.
static __always_inline __u64 draw_random(struct cpu_state *state)
{
	__u64 z = state->random += 0x9e3779b97f4a7c15;
	z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
	z = (z ^ z >> 27) * 0x94d049bb133111eb;
	return z ^ z >> 31;
}

static __always_inline void draw_gap(struct cpu_state *state)
{
	__u64 length = 1;

	if (draw_random(state) >> 1 < state->overflow_threshold) {
		state->is_gap_end_sampled = 0;
		state->gap_end += 1 << GAP_DIGIT_COUNT;
		return;
	}
#pragma unroll
	for (int digit = 0; digit < GAP_DIGIT_COUNT; digit += 2) {
		barrier(); // Interleaved draws would spill registers to the stack.
		__u64 random = draw_random(state);

		// Each half of the draw decides one digit. The sign of the difference needs no branch.
		length += ((random >> 32) - state->digit_thresholds[digit]) >> 63 << digit;
		length += ((__u64)(__u32)random - state->digit_thresholds[digit + 1]) >> 63 << (digit + 1);
		barrier_var(length);
	}
	state->is_gap_end_sampled = 1;
	state->gap_end += length;
}

// end_gap handles a gap that ends in the current buffer, and reports whether the next one ends after it.
static __always_inline int end_gap(struct cpu_state *state)
{
	__u32 is_before_last = (state->gap_end - state->buffer_end) >> 63;

	state->sampled_full_count += state->is_gap_end_sampled & is_before_last;
	state->is_last_sampled = state->is_gap_end_sampled & ~is_before_last;
	barrier(); // A draw that started earlier would spill registers to the stack.
	draw_gap(state);
	return state->gap_end > state->buffer_end;
}

static long end_two_gaps(__u32 iteration __attribute__((unused)), void *context __attribute__((unused)))
{
	struct cpu_state *state = find_state();

	return end_gap(state) || end_gap(state);
}

// select_segments sets sampled_full_count and is_last_sampled for a buffer in which a gap ends.
static __always_inline void select_segments(struct cpu_state *state, __u64 buffer_end)
{
	state->buffer_end = buffer_end;
	state->sampled_full_count = 0;
	if (!end_gap(state))
		bpf_loop(MAX_LOOP_COUNT, end_two_gaps, 0, 0);
}
