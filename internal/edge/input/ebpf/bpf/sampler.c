// A TCX program that counts every packet and passes the headers of sampled packets to the process. It never
// changes or drops a packet. Run "go generate" after a change. See journal/ebpf-program.md and
// journal/ebpf-gaps-and-batches.md for the cost of each step.

#include "batches.h"
#include "xdp.h"

#define NEXT_PROGRAM (-1) // TCX_NEXT
// The gso_size of a buffer whose segments have different lengths, as those of SCTP do.
#define GSO_BY_FRAGS 0xffff

// count_full_segments counts all but the last segment of an offloaded buffer, and returns the bytes that this lacks.
static __always_inline __u32 count_full_segments(struct __sk_buff *skb, struct cpu_state *state)
{
	// This comes first, while registers are free.
	state->is_first_skipped = state->counters.packets + 1 != state->gap_end || !state->is_gap_end_sampled;
	barrier();
	__u32 header_bytes = measure_headers(skb, state), payload_bytes = skb->gso_size;
	__u32 last_payload_offset = skb->len > header_bytes ? skb->len - header_bytes - 1 : 0;

	// The helpers do not show the length of each such segment, so all get the mean, rounded up.
	if (payload_bytes == GSO_BY_FRAGS && skb->gso_segs != 0)
		payload_bytes = last_payload_offset / skb->gso_segs + 1;
	__u32 full_count = last_payload_offset / payload_bytes;

	// Unknown inner headers pass for payload, and can make full_count too high. gso_segs is 0 if unknown.
	if (skb->gso_segs != 0 && full_count >= skb->gso_segs)
		full_count = skb->gso_segs - 1;
	state->full_bytes = measure_tag(skb) + header_bytes + payload_bytes;
	barrier();
	__u32 jumbo_bytes = measure_jumbo_option(skb);

	state->full_bytes -= jumbo_bytes;
	barrier(); // The caller must load the fields of skb again, or they would be spilled.
	if (full_count > state->max_full_count)
		state->max_full_count = full_count;
	state->added_packets += full_count;
	if (state->cursor.next == PLAIN_TCP)
		state->added_tcp_packets += full_count;
	// One addition at a variable offset would not pass the verifier of Linux 6.12 without CAP_PERFMON.
	if (RELOAD(state->cursor.next) == IPPROTO_UDP)
		state->added_udp_packets += full_count;
	state->added_bytes += (__u64)full_count * (state->full_bytes - payload_bytes);
	state->counters.packets += full_count;
	state->counters.bytes += (__u64)full_count * state->full_bytes;
	return full_count * payload_bytes + jumbo_bytes;
}

// is_decrypted_copy reports whether the kernel has decrypted skb from an IPsec packet that this program has
// counted. A NIC or GRO can also decrypt a packet before its first pass, so each copy needs an original.
static __noinline int is_decrypted_copy(struct __sk_buff *skb, struct cpu_state *state)
{
	if (bpf_skb_get_xfrm_state(skb, 0, &state->xfrm_state, sizeof(state->xfrm_state), 0) == 0) {
		if (settings.encrypted_count <= 0)
			return 0;
		__sync_fetch_and_add(&settings.encrypted_count, -1);
		return 1;
	}
	walk_headers(skb, state);
	if (state->cursor.next == IPPROTO_ESP || state->cursor.next == IPPROTO_AH || state->cursor.next == IPPROTO_COMP)
		__sync_fetch_and_add(&settings.encrypted_count, 1);
	return 0;
}

// is_redirected_copy reports whether skb has returned from an IFB device that this interface redirected it to.
static __always_inline int is_redirected_copy(struct __sk_buff *skb)
{
#pragma unroll
	for (int i = 0; i < MAX_REDIRECT_COUNT; i++) {
		__u32 index = settings.redirect_indexes[i];

		if (index == 0)
			return 0;
		if (index == skb->ingress_ifindex)
			return 1;
	}
	return 0;
}

// load_bytes copies at most limit bytes of the packet with a helper.
static __always_inline void load_bytes(struct __sk_buff *skb, struct sample *sample, __u64 limit)
{
	__u64 length = limit_length(skb->len, limit);

	sample->snapshot_bytes = length;
	if (bpf_skb_load_bytes(skb, 0, sample->snapshot, length))
		sample->snapshot_bytes = 0;
}

// store_fields completes a compact snapshot of word_count words with the fields other than the addresses.
static __always_inline void store_fields(struct sample *sample, int word_count, const __u8 *transport,
                                         const __u8 *ip_length, const __u8 *ttl, const __u8 *protocol)
{
	volatile __u8 *fields = (__u8 *)&sample->snapshot[word_count - 1];

	barrier(); // Earlier loads would spill registers to the stack.
	*(volatile __u32 *)fields = *(const __u32 *)transport;
	*(volatile __u16 *)(fields + 4) = *(const __u16 *)ip_length;
	fields[6] = *ttl;
	fields[7] = transport[TCP_FLAGS_OFFSET];
	sample->snapshot_bytes =
		transport[TCP_FLAGS_OFFSET - 1] << 15 | *protocol << SNAPSHOT_LENGTH_BITS | word_count * 8;
	asm volatile("" : : "i"(word_count)); // To share this code between the callers would spill registers too.
}

// copy_snapshot writes a compact snapshot without a helper, and reports whether that was possible.
static __always_inline int copy_snapshot(struct __sk_buff *skb, struct sample *sample)
{
	const __u8 *frame = PACKET_POINTER(skb->data), *end = PACKET_POINTER(skb->data_end), *ip = frame + ETH_HLEN;

	if (frame + IPV4_SNAPSHOT_BYTES > end || !settings.has_ethernet_header)
		return 0;
	if (__builtin_expect(is_plain_ipv4(frame), 1)) {
		if (!is_plain_transport(ip[9]) || *(const __u16 *)(ip + 6) & bpf_htons(FRAGMENT_OFFSET_MASK))
			return 0;
		sample->snapshot[0] = *(const __u64 *)(ip + 12);
		store_fields(sample, 2, ip + IPV4_HEADER_BYTES, ip + 2, ip + 8, ip + 9);
		return 1;
	}
	if (frame + IPV6_SNAPSHOT_BYTES > end || !is_ipv6(frame) || ip[0] >> 4 != 6 || !is_plain_transport(ip[6]))
		return 0;
#pragma unroll
	for (int i = 0; i < 4; i++)
		sample->snapshot[i] = ((const __u64 *)(ip + 8))[i];
	store_fields(sample, 5, ip + IPV6_HEADER_BYTES, ip + 4, ip + 7, ip + 6);
	return 1;
}

// lacks_link_header reports whether snapshot starts after the Ethernet header. Linux 6.12 passes such
// buffers from a generic XDP program with xdp.frags.
static __always_inline int lacks_link_header(struct __sk_buff *skb, struct cpu_state *state, const __u64 *snapshot)
{
	__u8 *header = state->cursor.header;

	return settings.has_ethernet_header &&
	       bpf_skb_load_bytes_relative(skb, 0, header, sizeof(*snapshot), BPF_HDR_START_MAC) == 0 &&
	       *(__u64 *)header != *snapshot;
}

// load_snapshot reports whether the sample is usable. The process counts any other as lost.
static __noinline int load_snapshot(struct __sk_buff *skb, struct cpu_state *state, struct sample *sample)
{
	load_bytes(skb, sample, IPV6_SNAPSHOT_BYTES);
	if (trim_snapshot(sample) != LONG_SNAPSHOT_BYTES)
		return 1;
	load_bytes(skb, sample, LONG_SNAPSHOT_BYTES);
	return !lacks_link_header(skb, state, sample->snapshot);
}

// count_skipped_packet counts a single packet that needs no reading of the clock and does not end its gap. It
// reports whether skb is one, and otherwise changes nothing. It is short, and takes no branch for such a packet.
static __always_inline int count_skipped_packet(struct __sk_buff *skb, struct cpu_state *state)
{
	if (__builtin_expect(((bpf_jiffies64() ^ state->skip_jiffies) | skb->gso_size) != 0, 0))
		return 0;
	__u64 packet_count = state->counters.packets + 1;

	if (__builtin_expect(packet_count >= state->gap_end, 0))
		return 0;
	state->counters.packets = packet_count;
	state->counters.bytes += skb->len + measure_tag(skb);
	return 1;
}

// sample_packet must not write to its stack: without CAP_PERFMON the verifier adds a speculation barrier of 5 ns
// to each such write. It also makes no call for an ordinary packet or sample, because a return can cost 25 ns.
SEC("tc")
int sample_packet(struct __sk_buff *skb)
{
	struct cpu_state *state = find_state();

	if (__builtin_expect(count_skipped_packet(skb, state), 1))
		return NEXT_PROGRAM;

	barrier(); // Values that stayed in registers from here on would be spilled.
	update_epoch(state);
	if (__builtin_expect(state->has_copies != 0, 0) &&
	    (is_redirected_copy(skb) || (settings.has_ipsec && is_decrypted_copy(skb, state))))
		return NEXT_PROGRAM;

	__u32 omitted_bytes = __builtin_expect(skb->gso_size != 0, 0) ? count_full_segments(skb, state) : 0;
	__u32 last_bytes = skb->len + measure_tag(skb) - omitted_bytes;

	state->counters.bytes += last_bytes;
	if (__builtin_expect(++state->counters.packets < state->gap_end, 1))
		return NEXT_PROGRAM;

	state->last_bytes = last_bytes;
	select_segments(state, state->counters.packets);
	if (count_samples(state) != 0) {
		struct sample *sample = find_next_sample(state);

		if (copy_snapshot(skb, sample) || load_snapshot(skb, state, sample))
			publish_sample(state, sample, skb->gso_size != 0 ? state->is_first_skipped : 0);
	}
	flush_if_due(state);
	return NEXT_PROGRAM;
}

char program_license[] SEC("license") = "Apache-2.0";
