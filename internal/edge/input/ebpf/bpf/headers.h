// The lengths of a packet's headers.

#pragma once

#include <linux/if_ether.h>
#include <linux/in.h>
#include "state.h"
#include <bpf/bpf_endian.h>

#define VLAN_TAG_BYTES 4
// The short snapshots reach the TCP flags, which are byte 47 of an IPv4 frame and byte 67 of an IPv6 frame.
#define IPV4_SNAPSHOT_BYTES 48
#define IPV6_SNAPSHOT_BYTES 72
#define LONG_SNAPSHOT_BYTES 256
#define MAX_HEADER_COUNT 16
#define VXLAN_PORT 4789
#define GENEVE_PORT 6081
#define LINUX_VXLAN_PORT 8472
#define IPSEC_NAT_PORT 4500
#define UDP_HEADER_BYTES 8
#define SCTP_HEADER_BYTES 12
#define VXLAN_HEADER_BYTES 8
#define IPV4_HEADER_BYTES 20
#define IPV6_HEADER_BYTES 40
#define FRAGMENT_OFFSET_MASK 0x1fff
#define TCP_FLAGS_OFFSET 13
// A longer packet, which is a buffer of BIG TCP, states the length 0.
#define MAX_STATED_BYTES 0xffff
#define JUMBO_OPTION 0xc2
#define JUMBO_HEADER_BYTES 8

// PLAIN_TCP is a value of header_cursor.next that is neither an IP protocol number nor an EtherType.
#define PLAIN_TCP 256

// PACKET_POINTER converts skb->data or skb->data_end, which bound the bytes that can be read without a helper.
#define PACKET_POINTER(field) ((const __u8 *)(long)(field)) // NOLINT(performance-no-int-to-ptr)

struct header_walk {
	struct __sk_buff *skb;
	struct cpu_state *state;
};

// ends_with_buffer reports whether header, from offset, is that of an IP packet that ends with the buffer.
static __always_inline int ends_with_buffer(struct __sk_buff *skb, const __u8 *header, __u32 offset)
{
	__u32 stated_bytes, actual_bytes = skb->len - offset;

	if (header[0] >> 4 == 4)
		stated_bytes = header[2] << 8 | header[3];
	else if (header[0] >> 4 == 6 && actual_bytes >= IPV6_HEADER_BYTES)
		stated_bytes = header[4] << 8 | header[5], actual_bytes -= IPV6_HEADER_BYTES;
	else
		return 0;
	return stated_bytes == (actual_bytes <= MAX_STATED_BYTES ? actual_bytes : 0);
}

// find_inner_packet advances the cursor by distance if an IP packet starts there and ends with the buffer.
static __always_inline int find_inner_packet(struct __sk_buff *skb, struct header_cursor *cursor, __u32 distance)
{
	__u8 *header = cursor->header;

	if (bpf_skb_load_bytes(skb, RELOAD(cursor->offset) + distance, header, sizeof(cursor->header)) ||
	    !ends_with_buffer(skb, header, RELOAD(cursor->offset) + distance))
		return 0;
	cursor->next = header[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6;
	cursor->offset += distance;
	return 1;
}

// find_udp_tunnel recognizes a tunnel on any port by the packet in its payload, which starts at the cursor.
static __always_inline int find_udp_tunnel(struct __sk_buff *skb, struct header_cursor *cursor)
{
	return find_inner_packet(skb, cursor, 0) ||                  // FOU
	       find_inner_packet(skb, cursor, 4) ||                  // GUE, and MPLS or GRE in UDP
	       find_inner_packet(skb, cursor, VXLAN_HEADER_BYTES) || // VXLAN-GPE
	       find_inner_packet(skb, cursor, VXLAN_HEADER_BYTES + ETH_HLEN);
}

// skip_header advances the cursor past one header. It returns 1 after the last.
static long skip_header(__u32 depth __attribute__((unused)), struct header_walk *walk)
{
	struct header_cursor *cursor = &walk->state->cursor;
	__u8 *header = cursor->header;

	if (bpf_skb_load_bytes(walk->skb, cursor->offset, header, sizeof(cursor->header)))
		return 1;
	if ((cursor->next == ETH_P_IP || cursor->next == ETH_P_IPV6) &&
	    ends_with_buffer(walk->skb, header, cursor->offset))
		cursor->unproved_offset = 0;
	barrier(); // The variables must not be live before this, or they would be spilled.
	__u32 offset = cursor->offset, next = cursor->next, second_word = header[2] << 8 | header[3], is_last = 0;

	switch (next) {
	case ETH_P_TEB:
		offset += ETH_HLEN, next = header[12] << 8 | header[13];
		break;
	case ETH_P_8021Q:
	case ETH_P_8021AD:
		offset += VLAN_TAG_BYTES, next = second_word;
		break;
	case ETH_P_MPLS_UC: // The last label is followed by IP, whose version is its first 4 bits.
		offset += 4;
		if (header[2] & 1)
			next = header[4] >> 4 == 6 ? ETH_P_IPV6 : ETH_P_IP;
		break;
	case ETH_P_PPP_SES:
		offset += 8, next = header[8] >> 4 == 6 ? ETH_P_IPV6 : ETH_P_IP;
		break;
	case ETH_P_IP:
	case IPPROTO_IPIP:
		offset += (header[0] & 0x0f) * 4, next = header[9];
		break;
	case ETH_P_IPV6:
	case IPPROTO_IPV6:
		offset += IPV6_HEADER_BYTES, next = header[6];
		break;
	case 0:  // IPv6 hop-by-hop options
	case 43: // IPv6 routing header
	case 60: // IPv6 destination options
		offset += (header[1] + 1) * 8, next = header[0];
		break;
	case IPPROTO_GRE: // Each of the checksum, key and sequence flags adds 4 bytes.
		offset += 4 * (1 + (header[0] >> 7) + (header[0] >> 5 & 1) + (header[0] >> 4 & 1));
		next = second_word;
		break;
	case IPPROTO_UDP:
		offset += UDP_HEADER_BYTES;
		if (cursor->unproved_offset != 0)
			return 1;
		// A client can have any port, so an inner packet must prove the tunnel.
		if (second_word == VXLAN_PORT || second_word == LINUX_VXLAN_PORT || second_word == GENEVE_PORT)
			cursor->unproved_offset = offset;
		if (second_word == VXLAN_PORT || second_word == LINUX_VXLAN_PORT)
			offset += VXLAN_HEADER_BYTES, next = ETH_P_TEB;
		else if (second_word == GENEVE_PORT)
			offset += 8 + (header[8] & 0x3f) * 4, next = header[10] << 8 | header[11];
		else if (second_word == IPSEC_NAT_PORT)
			next = IPPROTO_ESP;
		else {
			cursor->offset = offset;
			return !find_udp_tunnel(walk->skb, cursor);
		}
		break;
	case IPPROTO_TCP:
		offset += (header[12] >> 4) * 4, is_last = 1;
		break;
	case IPPROTO_SCTP:
		offset += SCTP_HEADER_BYTES, is_last = 1;
		break;
	default:
		is_last = 1;
	}
	cursor->offset = offset, cursor->next = next;
	return is_last;
}

// walk_headers returns the length of the headers that each segment of an offloaded buffer repeats,
// and leaves the protocol of the last in state->cursor.next.
// It uses bpf_loop and a cursor in the map: without CAP_PERFMON, Linux 6.12 cannot verify a plain loop.
static __noinline __u32 walk_headers(struct __sk_buff *skb, struct cpu_state *state)
{
	struct header_walk walk = {skb, state};

	state->cursor.offset = state->cursor.unproved_offset = 0;
	state->cursor.next = settings.has_ethernet_header ? ETH_P_TEB : bpf_ntohs(skb->protocol);
	bpf_loop(MAX_HEADER_COUNT, skip_header, &walk, 0);
	if (state->cursor.unproved_offset != 0)
		state->cursor.offset = state->cursor.unproved_offset, state->cursor.next = IPPROTO_UDP;
	return state->cursor.offset;
}

static __always_inline int is_plain_ipv4(const __u8 *frame)
{
	return ((const struct ethhdr *)frame)->h_proto == bpf_htons(ETH_P_IP) && frame[ETH_HLEN] == 0x45;
}

static __always_inline int is_ipv6(const __u8 *frame)
{
	return ((const struct ethhdr *)frame)->h_proto == bpf_htons(ETH_P_IPV6);
}

// measure_jumbo_option returns the length of the hop-by-hop header that Linux adds to an IPv6 buffer of BIG TCP.
// No segment has it.
static __always_inline __u32 measure_jumbo_option(struct __sk_buff *skb)
{
	const __u8 *frame = PACKET_POINTER(skb->data), *end = PACKET_POINTER(skb->data_end), *ip = frame + ETH_HLEN;

	if (skb->len <= MAX_STATED_BYTES || !settings.has_ethernet_header || frame + IPV6_SNAPSHOT_BYTES > end)
		return 0;
	return is_ipv6(frame) && ip[6] == 0 && ip[IPV6_HEADER_BYTES + 2] == JUMBO_OPTION ? JUMBO_HEADER_BYTES : 0;
}

// measure_headers is walk_headers, with a fast path for untagged TCP that leaves PLAIN_TCP in the cursor.
static __always_inline __u32 measure_headers(struct __sk_buff *skb, struct cpu_state *state)
{
	const __u8 *frame = PACKET_POINTER(skb->data), *end = PACKET_POINTER(skb->data_end), *ip = frame + ETH_HLEN;

	state->cursor.next = PLAIN_TCP;
	if (settings.has_ethernet_header && frame + IPV4_SNAPSHOT_BYTES <= end) {
		if (is_plain_ipv4(frame) && ip[9] == IPPROTO_TCP)
			return ETH_HLEN + IPV4_HEADER_BYTES + (ip[IPV4_HEADER_BYTES + 12] >> 4) * 4;
		if (is_ipv6(frame) && ip[6] == IPPROTO_TCP && frame + IPV6_SNAPSHOT_BYTES <= end)
			return ETH_HLEN + IPV6_HEADER_BYTES + (ip[IPV6_HEADER_BYTES + 12] >> 4) * 4;
	}
	return walk_headers(skb, state);
}

static __always_inline int is_plain_transport(__u8 protocol)
{
	return protocol == IPPROTO_TCP || (protocol == IPPROTO_UDP && !settings.has_balancers);
}

// measure_snapshot returns how many bytes of a frame hold its keys. The short snapshots are for
// untagged Ethernet, IP without options, then TCP or UDP, and no tunnel.
static __always_inline __u64 measure_snapshot(const __u8 *frame)
{
	const __u8 *ip = frame + ETH_HLEN;

	if (!settings.has_ethernet_header)
		return LONG_SNAPSHOT_BYTES;
	if (is_plain_ipv4(frame) && is_plain_transport(ip[9]))
		return IPV4_SNAPSHOT_BYTES;
	return is_ipv6(frame) && is_plain_transport(ip[6]) ? IPV6_SNAPSHOT_BYTES : LONG_SNAPSHOT_BYTES;
}

// measure_tag returns the length of the outer VLAN tag, which the kernel holds outside the buffer.
static __always_inline __u32 measure_tag(struct __sk_buff *skb)
{
	return skb->vlan_present * VLAN_TAG_BYTES;
}
