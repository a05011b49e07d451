# Every query copied a new customer map, in one message

ID: fleet-19, guards-11. Found by the reviews of the fleet and of the guards.

## How it showed

A map of 2,000,000 rows under 200 queries a second took 6 GB and made hundreds of answers partial. A map over 512 MiB cut the other shards off from the catalog for good.

## Cause

Each query that saw a newer catalog downloaded and proposed the whole map, under its own deadline.

## Fix

One background task of each coordinator does the copies that need a map or a rollback, and queries wait for it. It reads chunks of 1 MiB, and skips those that are stored. A merge reads its map in the same way.

## Test

`TestConcurrentReadsCopyACustomerMapOnce`, and both scripts.

## Cost

One call and one barrier for each chunk. Each member of a shard can still propose the same chunk.
