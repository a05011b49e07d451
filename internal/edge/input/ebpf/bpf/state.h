// The maps of the sampler. program_linux.go mirrors their structures.

#pragma once

#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>

#define OPEN_EPOCH_COUNT 4
// The power of two above OPEN_EPOCH_COUNT.
#define COUNTER_COUNT 8
#define MAX_REDIRECT_COUNT 4
#define GAP_DIGIT_COUNT 8
#define VERSION_LATCHED 1ULL
// A batch is full from BATCH_BYTES, which is a power of two. MAX_SAMPLE_BYTES is a multiple of a cache line.
#define BATCH_BYTES 2048
#define MAX_SAMPLE_BYTES 320
#define MARK_COUNT 32
#define STATE_BYTES 4096
#define STATE_MASK_MARKER 0x5a5a5000

// gap_table holds probabilities times 2^63. gaps.h explains them.
struct gap_table {
	__u64 overflow, digits[GAP_DIGIT_COUNT];
};

struct schedule {
	__u64 epoch;
	// version rises by 2 with each new rate, whose table is tables[version / 2 % 2]. The program sets the bit
	// VERSION_LATCHED before it first reads that table, and the process then cannot replace it.
	__u64 version;
	struct gap_table tables[2];
};

// load_limit is a token bucket. CPUs update it without a lock: a lost update only delays a wake-up.
struct load_limit {
	// A packet uses packet_cost / 1024 ns of the bucket, which holds burst_ns.
	__u64 packet_cost, burst_ns;
	// The Unix times at which the bucket is full again, and before which it causes no further wake-up.
	__u64 refilled_ns, next_wakeup_ns;
	__u64 wakeup_count;
};

volatile struct {
	// tai_offset_ns is CLOCK_TAI minus CLOCK_REALTIME.
	__u64 tai_offset_ns;
	__u64 has_ethernet_header;
	// While has_balancers is set, any UDP packet may be a tunnel whose inner headers give the keys.
	__u64 has_balancers;
	// has_ipsec is set on ingress, once the host has an IPsec policy.
	__u64 has_ipsec;
	// On egress, the IFB devices that return this interface's packets to it. A 0 ends the list.
	__u32 redirect_indexes[MAX_REDIRECT_COUNT];
	// max_packet_bytes is the longest frame that count_drop takes for one packet.
	__u64 max_packet_bytes;
	// While the ring holds wakeup_bytes, each new byte wakes the reader with probability 1 / (wakeup_mask + 1).
	__u64 wakeup_mask, wakeup_bytes;
	// Each CPU charges its packets to load_limit once it has charge_packets.
	__u64 charge_packets;
	// An epoch's index is its number modulo OPEN_EPOCH_COUNT.
	struct schedule schedules[OPEN_EPOCH_COUNT];
	struct load_limit load_limit;
	// encrypted_count is the IPsec packets that were counted, less the decrypted ones that were skipped.
	__s64 encrypted_count;
} settings;

// The counters are cumulative, in wire packets.
struct counters {
	__u64 packets, bytes, samples;
};

struct header_cursor {
	// next is an IP protocol number or an EtherType. Their ranges do not overlap.
	__u32 offset, next;
	__u8 header[14];
	// unproved_offset, unless 0, is the start of a UDP payload that only its port marks as a tunnel.
	__u16 unproved_offset;
};

// cpu_state has all that one CPU writes, in one page, because a sparse packet pays a TLB miss for each page that it
// touches. The process maps it. A skipped packet touches only the first cache line. See journal/edge-cpu-with-rows.md.
struct cpu_state {
	// read_position belongs to the process.
	__u64 read_position;
	// skip_jiffies equals jiffies, or is 0 while has_copies is set.
	__u64 skip_jiffies;
	// gap_end is the value of counters.packets at the last packet of the current gap.
	__u64 gap_end;
	// counters are those of the epoch at index.
	struct counters counters;
	// A record of the ring starts here. The process sets cpu_index. position is the batch's sequence number, and
	// then the length of batch in the bits of POSITION_OFFSET_MASK.
	__u64 cpu_index, position;
	__u8 batch[BATCH_BYTES + MAX_SAMPLE_BYTES];

	// The element at an interval's number modulo MARK_COUNT has, in its high half, the low bits of that number.
	// Its low half has those of this CPU's packets before the interval. An interval without a packet has no mark.
	__u64 marks[MARK_COUNT];

	// sequence is odd while select_counters changes index, counters and saved_counters.
	__u64 sequence, index;
	// The element at index is out of date. Element OPEN_EPOCH_COUNT counts the packets of epochs without a
	// schedule.
	struct counters saved_counters[OPEN_EPOCH_COUNT + 1];
	// The part of the counters that XDP dropped, and the offloaded buffers that it dropped, which the counters
	// lack.
	__u64 dropped_packets, dropped_bytes, oversized_packets, oversized_bytes;
	// The parts of added_packets that are from untagged TCP outside a tunnel, and from UDP.
	__u64 added_tcp_packets, added_udp_packets;
	// The part of the counters that splitting offloaded buffers into segments added.
	__u64 added_packets, added_bytes;
	// max_full_count is the most that one buffer has added to added_packets.
	__u64 max_full_count;
	__u64 random;

	// index, has_copies, charge_packets and the times are valid while the kernel's tick count equals jiffies.
	__u64 jiffies;
	// has_copies is set if a packet can pass the hook twice.
	__u64 has_copies;
	// The current buffer has sampled_full_count sampled segments of full_bytes, and a last one of last_bytes.
	__u32 full_bytes, last_bytes, sampled_full_count, is_last_sampled;
	// buffer_end is the value of counters.packets at that last segment.
	__u64 buffer_end;
	// is_first_skipped is set if the first segment of the last offloaded buffer is not sampled.
	__u32 is_gap_end_sampled, is_first_skipped;
	// charged_packets is the value of counters.packets up to which load_limit has been charged.
	__u64 charged_packets, charge_packets;
	__u64 now_ns, offset_ms;
	// interval is that of the last mark. other_packets is the sum over saved_counters, except the element at index.
	__u32 interval, other_packets;
	// The thresholds are from the gap_table of the schedule with this epoch and version. Those of the digits
	// are probabilities times 2^32.
	__u64 epoch, version;
	__u64 overflow_threshold;
	__u32 digit_thresholds[GAP_DIGIT_COUNT];
	struct header_cursor cursor;
	struct bpf_xfrm_state xfrm_state;
};

_Static_assert(sizeof(struct cpu_state) <= STATE_BYTES, "cpu_state must fit in STATE_BYTES");

// The process enlarges this map to STATE_BYTES for each CPU.
__u64 cpu_states[STATE_BYTES / 8] SEC(".data.states");

// RELOAD reads a field from memory. The compiler would otherwise keep its value in a register or on the stack.
#define RELOAD(field) (*(volatile typeof(field) *)&(field))

// add_offset also adds 0, which restores the pointer's bounds. Without CAP_PERFMON, Linux 6.12 loses them in a variable
// sum.
static __always_inline void *add_offset(void *pointer, __u64 offset)
{
	asm("%0 += %1; %0 += 0" : "+r"(pointer) : "r"(offset));
	return pointer;
}

static __always_inline struct cpu_state *find_state(void)
{
	__u64 offset = (__u64)bpf_get_smp_processor_id() * STATE_BYTES;

	// The process replaces this mask with that of the map's size. A constant in a map would be a load from another
	// page.
	asm("%0 &= %1" : "+r"(offset) : "i"(STATE_MASK_MARKER));
	return add_offset(cpu_states, offset);
}
