/*
 * Times DPDK's rte_member sketch on a file of keys.
 *
 * Usage: sketch KEY_FILE QUERY_COUNT ROW_PROBABILITY WIDTH
 *
 * KEY_FILE holds native-endian 32-bit keys: QUERY_COUNT keys to estimate, then the
 * stream. The output is the CPU nanoseconds for the stream, then the estimates.
 */
#include <inttypes.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include <rte_eal.h>
#include <rte_member.h>

static void require(int condition, const char *operation)
{
	if (!condition) {
		fprintf(stderr, "%s failed\n", operation);
		exit(EXIT_FAILURE);
	}
}

static uint32_t *read_keys(const char *path, size_t *key_count)
{
	FILE *file = fopen(path, "rb");
	require(file != NULL && fseek(file, 0, SEEK_END) == 0, "opening KEY_FILE");
	*key_count = (size_t)ftell(file) / sizeof(uint32_t);
	rewind(file);
	uint32_t *keys = malloc(*key_count * sizeof(uint32_t));
	require(keys != NULL && fread(keys, sizeof(uint32_t), *key_count, file) == *key_count, "reading KEY_FILE");
	fclose(file);
	return keys;
}

/* Starts one unprivileged thread, with no devices, sockets or shared files. */
static void initialize_dpdk(char *program)
{
	char core_option[32];
	snprintf(core_option, sizeof(core_option), "--lcores=0@%d", sched_getcpu());
	char *arguments[] = {program,    core_option,   "--no-huge",      "-m256",
	                     "--no-pci", "--no-shconf", "--no-telemetry", "--log-level=*:error"};
	require(rte_eal_init(RTE_DIM(arguments), arguments) >= 0, "rte_eal_init");
}

static int64_t read_cpu_nanoseconds(void)
{
	struct timespec now;
	clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
	return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

int main(int argc, char **argv)
{
	require(argc == 5, "parsing KEY_FILE QUERY_COUNT ROW_PROBABILITY WIDTH");
	size_t key_count, query_count = strtoul(argv[2], NULL, 10);
	const uint32_t *keys = read_keys(argv[1], &key_count);
	float probability = strtof(argv[3], NULL);
	uint32_t width = strtoul(argv[4], NULL, 10);
	initialize_dpdk(argv[0]);

	const struct rte_member_parameters parameters = {
		.name = "benchmark",
		.type = RTE_MEMBER_TYPE_SKETCH,
		.key_len = sizeof(uint32_t),
		.prim_hash_seed = 1,
		.sec_hash_seed = 2,
		/* The library truncates 4 / error_rate / sample_rate to get the width. */
		.error_rate = (float)(4.0 / probability / (width + 0.5)),
		.sample_rate = probability,
		/* Not a power of two: the library's ring of key slots would then be one short. */
		.top_k = 100,
	};
	struct rte_member_setsum *sketch = rte_member_create(&parameters);
	require(sketch != NULL && sketch->num_col == width, "rte_member_create");

	int64_t start = read_cpu_nanoseconds();
	for (size_t i = query_count; i < key_count; i++)
		rte_member_add(sketch, &keys[i], 1);
	printf("%" PRId64 "\n", read_cpu_nanoseconds() - start);

	for (size_t i = 0; i < query_count; i++) {
		uint64_t estimate;
		require(rte_member_query_count(sketch, &keys[i], &estimate) == 0, "rte_member_query_count");
		printf("%" PRIu64 "\n", estimate);
	}
	return EXIT_SUCCESS;
}
