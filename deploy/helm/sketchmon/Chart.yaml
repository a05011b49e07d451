apiVersion: v2
name: sketchmon
description: One shard of sketchmon coordinators, and an edge on each node
type: application
version: 0.1.0
