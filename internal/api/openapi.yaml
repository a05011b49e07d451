openapi: 3.0.3
info:
  title: sketchmon
  version: "1"
  description: >-
    Per-key traffic counts of a fleet, with error bounds and named coverage. Any coordinator
    answers any call. An unknown query parameter is an error. Replies may gain properties.
  license: {name: Apache-2.0}
security: [{token: []}]

paths:
  /api/v1/count:
    get:
      operationId: getCount
      summary: Count given keys
      parameters:
        - $ref: "#/components/parameters/layer"
        - name: key
          in: query
          required: true
          description: A CIDR of at most /24 or /48, an address, a customer name, a port, or `none`. A pair joins two with `+`.
          schema: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
        - $ref: "#/components/parameters/dimension"
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/expand"
        - $ref: "#/components/parameters/omit"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/pull"
        - $ref: "#/components/parameters/source"
      responses:
        "200":
          description: One result for each key, in the same order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/top:
    get:
      operationId: getTop
      summary: List the largest keys
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - name: prefix_length
          in: query
          description: Ranks IPv4 prefixes of this length. Needs the dimension src_prefix, for at most 24, or dst_addr, and excludes `key`.
          schema: {type: integer, minimum: 1, maximum: 32}
        - name: ipv6_prefix_length
          in: query
          description: Ranks IPv6 prefixes of this length, at most 48 for src_prefix.
          schema: {type: integer, minimum: 1, maximum: 128}
        - $ref: "#/components/parameters/dimension"
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/expand"
        - $ref: "#/components/parameters/omit"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/pull"
        - $ref: "#/components/parameters/source"
      responses:
        "200":
          description: Results by descending estimate. The lower bounds allow for their selection.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/series:
    get:
      operationId: getSeries
      summary: Count keys, or the total, over time, by default for the last 15 minutes
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: key, in: query, description: The default is the total., schema: {type: array, maxItems: 100, items: {type: string}}}
        - name: step
          in: query
          description: Defaults to 10s if start is at most 30 minutes old, 1m up to 48 hours, and otherwise 1h, or 6h for 125 days or more. Steps are aligned to UTC.
          schema: {type: string, enum: [10s, 1m, 5m, 1h, 6h, 1d]}
        - $ref: "#/components/parameters/dimension"
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/pull"
        - $ref: "#/components/parameters/source"
      responses:
        "200":
          description: At most 3,000 points.
          content: {application/json: {schema: {$ref: "#/components/schemas/Series"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/changes:
    get:
      operationId: getChanges
      summary: List the keys that rose or fell most between a period and a baseline
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - name: prefix_length
          in: query
          description: Ranks IPv4 prefixes of this length. Needs the dimension src_prefix, for at most 24, or dst_addr, and excludes `key`.
          schema: {type: integer, minimum: 1, maximum: 32}
        - name: ipv6_prefix_length
          in: query
          description: Ranks IPv6 prefixes of this length, at most 48 for src_prefix.
          schema: {type: integer, minimum: 1, maximum: 128}
        - $ref: "#/components/parameters/dimension"
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/expand_missing"
        - $ref: "#/components/parameters/omit"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/pull"
        - $ref: "#/components/parameters/source"
        - {name: key, in: query, description: Compares just these keys., schema: {type: array, maxItems: 1000, items: {type: string}}}
        - {name: baseline_start, in: query, description: "As `start`. By default the baseline is the equal period before the period.", schema: {type: string}}
        - {name: baseline_end, in: query, description: "As `start`. With only one of the two, the baseline is as long as the period.", schema: {type: string}}
        - {name: order, in: query, description: Excludes `key`., schema: {type: string, enum: [change, rise, fall], default: change}}
      responses:
        "200":
          description: Results by descending size of the difference. The bounds allow for their selection.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/unusual:
    get:
      operationId: getUnusual
      summary: List the regions or the customers whose rate in an epoch is outside their usual range
      parameters:
        - {name: dimension, in: query, required: true, schema: {type: string, enum: [region, customer]}}
        - $ref: "#/components/parameters/layer"
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/epoch"
      responses:
        "200":
          description: The keys that are over twice or under half their usual range, by at least 0.2% of the fleet's traffic, or 1.5 times beyond it by 10%, the largest difference first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Unusual"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/percentile:
    get:
      operationId: getPercentiles
      summary: Compute a percentile of the five-minute counts of customers, from `start` to `end`
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: key, in: query, description: Customer names. The default is the total., schema: {type: array, maxItems: 100, items: {type: string}}}
        - {name: percentile, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 95}}
        - $ref: "#/components/parameters/measure"
        - {name: dimension, in: query, description: That of the keys. It defaults to customer., schema: {$ref: "#/components/schemas/Dimension"}}
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/source"
      responses:
        "200":
          description: One result for each key, in the same order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Percentiles"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/export:
    get:
      operationId: getExport
      summary: Count every customer
      description: A `start` or `end` that is a time, and not an age, is never widened. If history cannot be cut there, the status is 404.
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/expand_missing"
        - $ref: "#/components/parameters/omit"
      responses:
        "200":
          description: One result for each customer, by descending estimate.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}, text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/export/steps:
    get:
      operationId: getSteps
      summary: Stream the keys of any dimension, step by step
      description: It needs `start`. A failure after the reply has started aborts the connection. HTTP/1.0 cannot show that, so it gets CSV only whole, and of at most 32 MiB. To resume, send the last step's `end` as `start`, its `export_end` as `end`, and `resumed`.
      parameters:
        - {name: dimension, in: query, description: It defaults to customer., schema: {$ref: "#/components/schemas/Dimension"}}
        - {name: step, in: query, description: "A multiple of 10s that divides a day, or 1d or 1mo in the billing time zone. The default is one step.", schema: {type: string}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv, parquet], default: json}}
        - $ref: "#/components/parameters/layer"
        - {name: resumed, in: query, description: Also lists the first steps in which the scope has no edge., schema: {type: boolean}}
        - {name: key, in: query, description: Counts just these keys., schema: {type: array, maxItems: 1000, items: {type: string}}}
        - {name: limit, in: query, description: "The keys of each step. The default is every customer with traffic, or else 10000.", schema: {type: integer, minimum: 1, maximum: 10000}}
        - {name: prefix_length, in: query, description: As in `top`., schema: {type: integer, minimum: 1, maximum: 32}}
        - {name: ipv6_prefix_length, in: query, description: As in `top`., schema: {type: integer, minimum: 1, maximum: 128}}
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
        - $ref: "#/components/parameters/pull"
        - $ref: "#/components/parameters/source"
      responses:
        "200":
          description: One line of JSON for each step, or one row for each key and step.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/ExportStep"}}
            text/csv: {schema: {type: string}}
            application/vnd.apache.parquet: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/export/percentiles:
    get:
      operationId: getAllPercentiles
      summary: Stream a percentile of the five-minute counts of every customer
      description: It needs `start`, and takes one region at most. A coordinator serves one at a time. A failure after the reply has started aborts the connection.
      parameters:
        - {name: percentile, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 95}}
        - $ref: "#/components/parameters/layer"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/measure"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
      responses:
        "200":
          description: One line of JSON for each batch of customers, with the coverage under which it was read.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/PercentileBatch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/export/samples:
    get:
      operationId: getSamples
      summary: Export the sample rows of a range as Parquet
      description: It needs `start`. The file's metadata `sketchmon.coverage` lists, as JSON, the edges and times that it lacks. A failure after the reply has started aborts the connection.
      parameters:
        - $ref: "#/components/parameters/layer"
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
      responses:
        "200":
          description: One row for each sample, with the packets and the bytes that it stands for.
          content: {application/vnd.apache.parquet: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/search:
    get:
      operationId: getSuggestions
      summary: Recognize an address, a prefix, a port or a protocol, and suggest names
      parameters:
        - {name: q, in: query, schema: {type: string, maxLength: 256}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
      responses:
        "200":
          description: Exact matches, then names that start with `q`, then names that contain it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Suggestions"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/choices:
    get:
      operationId: getChoices
      summary: State which dimensions need a pull under some filters, without counting them
      parameters:
        - $ref: "#/components/parameters/layer"
        - $ref: "#/components/parameters/dimension"
        - $ref: "#/components/parameters/edge"
        - $ref: "#/components/parameters/label"
        - $ref: "#/components/parameters/src_prefix"
        - $ref: "#/components/parameters/customer"
        - $ref: "#/components/parameters/dst_port"
        - $ref: "#/components/parameters/protocol"
        - $ref: "#/components/parameters/src_port"
        - $ref: "#/components/parameters/dst_addr"
        - $ref: "#/components/parameters/tcp_flags"
        - $ref: "#/components/parameters/packet_length"
        - $ref: "#/components/parameters/src_asn"
        - $ref: "#/components/parameters/src_country"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/interface"
      responses:
        "200":
          description: The requested dimension, and each field that the cluster can count.
          content: {application/json: {schema: {$ref: "#/components/schemas/Choices"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/verdict:
    get:
      operationId: getVerdict
      summary: Compare what an epoch achieved with its contract
      parameters:
        - $ref: "#/components/parameters/layer"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/direction"
        - {name: all_regions, in: query, description: "Check every region, and every edge if there are at most 4,096. By default, the check covers the coarsest 64 regions and 16 edges, and more only after a miss.", schema: {type: boolean}}
      responses:
        "200":
          description: One check for the fleet budget, each kind of target and each watch.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/status:
    get:
      operationId: getStatus
      summary: Describe the cluster as this coordinator sees it, also without a quorum
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: all_regions, in: query, description: "List every region in `allocation`. By default it has at most 256: those with an unmet target, and then the largest.", schema: {type: boolean}}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/fleet:
    get:
      operationId: getFleet
      summary: Show the load, work and coverage of the regions, or of one region's edges
      parameters:
        - $ref: "#/components/parameters/layer"
        - name: epochs
          in: query
          description: The length of the timeline.
          schema: {type: integer, minimum: 1, maximum: 180, default: 60}
        - {name: match, in: query, description: "Lists only the regions whose name contains this text, in any case.", schema: {type: string}}
        - {name: limit, in: query, description: "Lists this many regions: those without a covered edge, then the other partial ones, each by load. The default is all, by name.", schema: {type: integer, minimum: 1}}
        - {name: offset, in: query, description: Skips this many regions., schema: {type: integer, minimum: 0}}
        - {name: expand, in: query, description: Adds each region's `accuracy`., schema: {type: string, enum: [plan]}}
        - $ref: "#/components/parameters/direction"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/region"
      responses:
        "200":
          description: Exact totals from the edges' summaries.
          content: {application/json: {schema: {$ref: "#/components/schemas/FleetView"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/explain:
    get:
      operationId: getExplanation
      summary: Explain an edge's planned rates
      parameters:
        - {name: edge, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/direction"
      responses:
        "200":
          description: The current plan.
          content: {application/json: {schema: {$ref: "#/components/schemas/EdgeExplanation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/events:
    get:
      operationId: getEvents
      summary: Follow the newest epoch
      parameters:
        - $ref: "#/components/parameters/layer"
      responses:
        "200":
          description: >-
            Server-sent events. `epoch` carries an EpochStatus: at once, and whenever it changes.
            `unavailable` carries a Problem. An idle stream has a comment every 5 s.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/edges:
    get:
      operationId: getRoster
      summary: List the enrolled edges
      responses:
        "200":
          description: Edges by ascending ID.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Edge"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addEdges
      summary: Enroll edges (admin)
      description: Repeating a request changes nothing. An enrolled name with another region or token is a conflict.
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {$ref: "#/components/schemas/NewEdge"}}}}
      responses:
        "200":
          description: The edges, in the same order.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Enrollment"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/edges/update:
    post:
      operationId: updateEdges
      summary: Change the region, peak packet rate or token of enrolled edges (admin)
      description: An omitted field keeps its value. A region of another shard is a conflict. A change of region or directions fails, and changes nothing, unless the edge's shard replies.
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {$ref: "#/components/schemas/EdgeUpdate"}}}}
      responses:
        "200":
          description: The edges, in the same order.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Enrollment"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/edges/confirm:
    post:
      operationId: confirmRoster
      summary: State that the roster is current after a recovery (admin)
      parameters:
        - {$ref: "#/components/parameters/base_version"}
        - {name: ignore_unknown, in: query, description: "Confirms at once. Otherwise the call waits while a shard is starting, and fails if the status lists unknown_shards, unknown_edge_ids or a host with an unknown token. Either way it needs every shard.", schema: {type: boolean, default: false}}
        - {name: nothing_lost, in: query, description: "States that the recovery has lost no change. Otherwise the epochs from unconfirmed_epoch through the current one stay roster_unconfirmed.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The roster.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Edge"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/activation:
    post:
      operationId: activateShards
      summary: Make the restored, forced or empty shards replace their earlier data (admin)
      description: Call it as a dry run first, and then with the generations from that. Repeat both after a 503. A 409 names what would fork the catalog.
      parameters:
        - {name: dry_run, in: query, description: Only checks and describes the shards., schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ActivationRequest"}}}
      responses:
        "200":
          description: Each shard.
          content: {application/json: {schema: {$ref: "#/components/schemas/Activation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/edges/remove:
    post:
      operationId: removeEdges
      summary: Remove edges and revoke their credentials (admin)
      description: An edge leaves the roster at once. Answers expect it until its shard has stated its last summary.
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {type: string}}}}
      responses:
        "200":
          description: The same names.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/edges/dates:
    post:
      operationId: correctDates
      summary: State when the traffic of edges began or ended (admin)
      description: Takes one parameter, as a time or an age. The edges may have been removed. A time that excludes one of their summaries is a conflict.
      parameters:
        - {name: since, in: query, description: The edges are expected from the epoch of this time., schema: {type: string}}
        - {name: as_of, in: query, description: The edges are removed and not expected in any epoch that starts at or after this time., schema: {type: string}}
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {type: string}}}}
      responses:
        "200":
          description: The same names.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/regions:
    get:
      operationId: listRegions
      summary: List the regions and their shards
      responses:
        "200":
          description: The regions that have an edge or are moving, by name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Region"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/labels:
    get:
      operationId: listLabels
      summary: List the labels of regions, edges and interfaces
      responses:
        "200":
          description: Each target that has a label of its own.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/LabelSet"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: setLabels
      summary: Set or remove labels (admin)
      description: A label applies by its current value to all past traffic. Labels that a set does not name stay.
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {$ref: "#/components/schemas/LabelSet"}}}}
      responses:
        "200":
          description: All labels of each target, in the order of the request.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/LabelSet"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/regions/move:
    post:
      operationId: moveRegions
      summary: Move regions to a shard from the next possible epoch (admin)
      description: A move that either shard does not confirm is aborted, and is a conflict. Naming the shard that a region is still on aborts its move.
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RegionMove"}}}
      responses:
        "200":
          description: The regions after the move, in the order of the request.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Region"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/catalog-version:
    get:
      operationId: getCatalogVersion
      summary: Get the base version for a change (admin)
      description: Send it in the header `Sketchmon-Base-Version` of a change of edges, regions, the contract or the customer map.
      responses:
        "200":
          description: The version.
          content: {application/json: {schema: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/join-tokens:
    get:
      operationId: listJoinTokens
      summary: List the join tokens (admin)
      responses:
        "200":
          description: The tokens, by name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/JoinToken"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createJoinToken
      summary: Store the hash of a token with which hosts enroll themselves (admin)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewJoinToken"}}}
      responses:
        "200":
          description: The token, with everything in its file except the secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedJoinToken"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/join-tokens/revoke:
    post:
      operationId: revokeJoinToken
      summary: Revoke a join token, whose edges stay enrolled (admin)
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: leaked, in: query, schema: {type: boolean}, description: "Also erase the token's refused hosts from past answers, and ignore later ones."}
      responses:
        "200":
          description: The revoked token.
          content: {application/json: {schema: {$ref: "#/components/schemas/JoinToken"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/relays:
    post:
      operationId: addRelays
      summary: Add site relays, all or none (admin)
      description: The status lists the relays.
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {$ref: "#/components/schemas/NewRelay"}}}}
      responses:
        "200":
          description: The relays in the same order, with everything in their credentials except the token.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/AddedRelay"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/relays/remove:
    post:
      operationId: removeRelays
      summary: Remove site relays and revoke their credentials (admin)
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, minItems: 1, maxItems: 5000, items: {type: string}}}}
      responses:
        "200":
          description: The same names.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/tokens:
    get:
      operationId: listTokens
      summary: List the named tokens (admin)
      responses:
        "200":
          description: The tokens, by name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      summary: Store the hash of a named token (admin)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
      responses:
        "200":
          description: The token.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/tokens/revoke:
    post:
      operationId: revokeToken
      summary: Revoke a named token (admin)
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Every shard has the revocation.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/audit:
    get:
      operationId: listAuditEntries
      summary: List the changes and backups (admin)
      parameters:
        - {name: before, in: query, description: Selects the entries with a lower version., schema: {type: integer, minimum: 1}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: The entries, from the newest.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/contract:
    get:
      operationId: getContract
      summary: Show the contract
      responses:
        "200":
          description: The newest accepted contract.
          content: {application/json: {schema: {$ref: "#/components/schemas/Contract"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setContract
      summary: Replace the contract (admin)
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: dry_run, in: query, description: Changes nothing., schema: {type: boolean, default: false}}
        - name: base_digest
          in: query
          description: The SHA-256 digest, in lowercase hexadecimal, of the body in which the caller read the contract. The request is a conflict if the contract has changed since.
          schema: {type: string}
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Contract"}}}
      responses:
        "200":
          description: The plans of both contracts at the current load.
          content: {application/json: {schema: {$ref: "#/components/schemas/ContractChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/customers:
    get:
      operationId: exportCustomers
      summary: Export the customer map (admin)
      responses:
        "200":
          description: The newest accepted map, as the table that PUT takes. It has a byte order mark unless it is ASCII.
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setCustomers
      summary: Replace the customer map (admin)
      parameters:
        - {name: dry_run, in: query, description: Changes nothing., schema: {type: boolean, default: false}}
        - {name: since, in: query, description: "The time from which the map had applied before a recovery lost it. Only while the roster is unconfirmed.", schema: {type: string, format: date-time}}
        - {name: confirm, in: query, description: "Accepts a map that drops a customer in use or many prefixes, or that a shard with regions cannot get now. Such a map is otherwise a conflict.", schema: {type: boolean, default: false}}
        - {name: ignore_columns, in: query, description: "The headers of the columns that carry no rule, separated by commas. Any other unknown column is refused.", schema: {type: string}}
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        description: Rows of destination prefix, customer, port and protocol, of which the last two are optional. They may be gzip-compressed, in at most 128 MiB.
        content: {text/csv: {schema: {type: string}}}
      responses:
        "200":
          description: The map, and its difference from the previous one.
          content: {application/json: {schema: {$ref: "#/components/schemas/CustomerMapChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/alerts/history:
    get:
      operationId: listFirings
      summary: List the firings of the last 30 days from the newest, each with the rates at which it fired
      parameters:
        - {name: rule, in: query, schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
        - {name: before, in: query, description: The `id` of the last firing of the previous page., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}
      responses:
        "200":
          description: The firings.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Alert"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/alerts/firing:
    get:
      operationId: getFiring
      summary: Get one firing, with its signature as nftables rules and as BGP Flowspec
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
        - {name: unproved, in: query, description: Does not comment out the rules of the verdict `unproved`., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The firing.
          content: {application/json: {schema: {$ref: "#/components/schemas/FiringReport"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/alerts:
    get:
      operationId: getAlerts
      summary: List the alert rules and alerts
      parameters:
        - {name: omit, in: query, description: Leaves `rules` empty., schema: {type: string, enum: [rules]}}
      responses:
        "200":
          description: The state, without the passwords of URLs.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertState"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setAlerts
      summary: Replace the alert rules and Alertmanager URLs (admin)
      parameters:
        - {$ref: "#/components/parameters/base_version"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AlertConfig"}}}
      responses:
        "200":
          description: The new state.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertState"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/alerts/dry-run:
    post:
      operationId: runAlertsDry
      summary: List the keys that were past the thresholds of some rules, and change nothing (admin)
      description: The range has at most 48 hours, and defaults to the last hour. `for` is not applied, since a breach can span calls.
      parameters:
        - {$ref: "#/components/parameters/start"}
        - {$ref: "#/components/parameters/end"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AlertDryRunRequest"}}}
      responses:
        "200":
          description: The breaches up to `end`. If that precedes `requested_end`, repeat the call from there.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertDryRun"}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/profile:
    get:
      operationId: getProfile
      summary: Profile this coordinator (admin)
      parameters:
        - {name: kind, in: query, required: true, schema: {type: string, enum: [cpu, heap, goroutine, trace]}}
        - {name: seconds, in: query, description: The duration to record. It is a whole number for `heap` and `goroutine`., schema: {type: number, minimum: 0.001}}
      responses:
        "200":
          description: Input for `go tool pprof`, or for `go tool trace`.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/v1/openapi.yaml:
    get:
      operationId: getSpecification
      summary: Fetch this document
      security: []
      responses:
        "200":
          description: This document.
          content: {application/yaml: {}}
  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process serves
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that this coordinator can reach a quorum
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Scrape Prometheus metrics
      parameters:
        - $ref: "#/components/parameters/layer"
        - {name: top, in: query, description: "DIMENSION:COUNT. Replaces the top 20 keys of each pushed field.", schema: {type: array, items: {type: string}}}
        - {name: key, in: query, description: "DIMENSION:KEY. With `top`, at most 2,000 keys.", schema: {type: array, items: {type: string}}}
        - {name: process_only, in: query, description: "Omit the answers, the plan and the alerts, which take queries of every shard.", schema: {type: boolean}}
      responses:
        "200":
          description: The process's metrics, and the top and watched keys.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: A shared or a named token. Calls marked (admin) need one with that role.

  parameters:
    base_version:
      name: Sketchmon-Base-Version
      in: header
      description: >-
        The result of getCatalogVersion, or for the alerts their `config_version`. Required except in a dry run.
        The change is a conflict if it would overwrite one that follows this version.
      schema: {type: integer, minimum: 0}
    layer: {name: layer, in: query, description: "The layer that is read. Layers see the same packets, and no reply combines two.", schema: {type: string, default: default}}
    dimension: {name: dimension, in: query, required: true, schema: {$ref: "#/components/schemas/Dimension"}}
    direction: {name: direction, in: query, description: Defaults to ingress., schema: {$ref: "#/components/schemas/Direction"}}
    measure: {name: measure, in: query, description: Defaults to packets., schema: {$ref: "#/components/schemas/Measure"}}
    region: {name: region, in: query, description: "Narrows the scope to a region, or in a query to several that are joined by commas.", schema: {type: string}}
    label:
      name: label
      in: query
      description: "Narrows the scope to the regions, edges and interfaces that meet each condition, such as `provider=lumen`, `tier=core,edge` or `role=none`."
      schema: {type: array, items: {type: string}}
    edge: {name: edge, in: query, description: Narrows the scope to an edge., schema: {type: string}}
    epoch:
      name: epoch
      in: query
      description: Unix time over 10 s. Defaults to the newest epoch that every connected edge has reported, or that ended at least 3 s ago. From 2 s after its end, 99% of the edges of each shard are enough.
      schema: {type: integer, format: int64, minimum: 0}
    at: {name: at, in: query, description: "A time, as `start`. Selects its epoch, or past the retention of epochs the shortest period of history that holds it.", schema: {type: string}}
    start:
      name: start
      in: query
      description: RFC 3339, a date for its midnight in `billing_time_zone`, or an age such as `90s`, `15m` or `7d` before the end of the newest epoch. Excludes `epoch`.
      schema: {type: string}
    end: {name: end, in: query, description: As `start`. Defaults to `now`., schema: {type: string}}
    expand_missing: {name: expand, in: query, description: Lists every missing and degraded edge of a large scope., schema: {type: string, enum: [missing]}}
    omit: {name: omit, in: query, description: "Leaves out `coverage.missing`, which can list a whole fleet.", schema: {type: string, enum: [missing]}}
    expand:
      name: expand
      in: query
      description: "`missing` lists every missing and degraded edge of a large scope. `edges` does too, and adds `coverage.covered`. `regions` adds `regions` to a count on the fleet."
      schema: {type: array, items: {type: string, enum: [edges, missing, regions]}}
    src_prefix: {name: src_prefix, in: query, description: Counts only the traffic from this prefix., schema: {type: string}}
    customer: {name: customer, in: query, description: Counts only the traffic of this customer., schema: {type: string}}
    dst_port: {name: dst_port, in: query, description: Counts only the traffic to this port or range., schema: {type: string}}
    protocol: {name: protocol, in: query, description: "Counts only this IP protocol, by name or number.", schema: {type: string}}
    src_port: {name: src_port, in: query, description: Counts only the traffic from this port or range., schema: {type: string}}
    dst_addr: {name: dst_addr, in: query, description: Counts only the traffic to this address or CIDR., schema: {type: string}}
    tcp_flags: {name: tcp_flags, in: query, description: "Counts only the packets with exactly these flags, as in syn|ack.", schema: {type: string}}
    src_asn: {name: src_asn, in: query, description: Counts only the source prefixes of this autonomous system number or range., schema: {type: string}}
    src_country: {name: src_country, in: query, description: Counts only the source prefixes of this two-letter country code., schema: {type: string}}
    packet_length: {name: packet_length, in: query, description: Counts only the packets of this length or range., schema: {type: string}}
    ttl: {name: ttl, in: query, description: Counts only the packets with this TTL or range., schema: {type: string}}
    interface: {name: interface, in: query, description: Counts only the traffic that crossed an interface of this name. Commas join several., schema: {type: string}}
    source: {name: source, in: query, description: "`rows` counts the stored sample rows, whatever else can answer, except for the totals of regions, edges, interfaces and labels. It excludes `pull`. By default they answer what no table holds and no pull reaches, and replace an answer that is wider or covers less.", schema: {type: string, enum: [rows]}}
    pull: {name: pull, in: query, description: "`true` counts from the edges' samples even if a pushed table can answer, and `false` asks no edge. By default, a wide answer from a pushed pair is also pulled.", schema: {type: string, enum: ["true", "false"]}}

  responses:
    Problem:
      description: >-
        400 bad input; 401 missing or wrong token; 403 read token on an admin call; 404 epoch unfinished or past
        retention; 409 conflict; 413 body too large; 428 change without a base version; 429 over a limit; 501 not offered by a simulation; 503 unavailable now.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Probe:
      description: The check passed.
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string}}}}}

  schemas:
    Dimension:
      type: string
      description: One to three of src_prefix, customer, dst_port, protocol, src_port, dst_addr, tcp_flags, packet_length, src_asn, src_country, ttl, interface, region, edge and label.NAME, joined by `+`.
    Direction: {type: string, enum: [ingress, egress], description: "Keys are oriented: the source is the client and the destination the service, in both directions."}
    Directions: {type: string, enum: [both, ingress, egress], description: The directions in which an edge has traffic. Defaults to both.}
    Measure: {type: string, enum: [packets, bytes]}
    Scope: {type: string, enum: [fleet, region, edge, selection], description: "`selection` is several regions, or labels."}
    Labels: {type: object, maxProperties: 32, additionalProperties: {type: string}, description: Values by the label's name.}
    LabelSet:
      type: object
      description: The labels of a region, of an edge, or of an interface of an edge. In a request, an empty value removes a label.
      required: [labels]
      properties:
        region: {type: string}
        edge: {type: string}
        interface: {type: string}
        declared: {type: boolean, description: Set for the labels of the edge's own configuration. A request cannot set it.}
        labels: {$ref: "#/components/schemas/Labels"}
    Epoch: {type: integer, format: int64, description: "Epoch N covers Unix time [10 N, 10 (N + 1)) seconds."}
    Time: {type: string, format: date-time}
    Unit: {type: string, enum: [packets/s, bit/s]}
    Reason:
      type: string
      description: "`counted_loss`, `clock_unverified`, `delay_exceeded`, `template_unconfirmed` and `late_evidence` mark a degraded edge. `identity_conflict` and `configuration_mismatch` can mark either kind, and every other reason marks a missing one. An answer includes the counts of an edge that is missing with `unbounded_loss`, and a list of loads takes it for degraded."
      enum: [no_summary, started_mid_epoch, paused, dead_input, egress_drops, clock_offset, clock_step, clock_unverified, unknown_sampling_rate,
        identity_conflict, configuration_mismatch, shard_unreachable, shard_refused, not_retained, not_recorded, direction_not_counted, counted_loss,
        pull_unsupported, pull_unreachable, pull_timeout, pull_limited, pull_mismatch, samples_not_retained, field_not_observed,
        no_template, sequence_gap, silent_exporter, unsupported_records, delay_exceeded, template_unconfirmed, late_evidence, wrong_layer,
        unbounded_loss]
    Problem:
      description: An RFC 9457 problem document.
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string, description: "`about:blank`, or `urn:sketchmon:problem:` and the name of a cause, such as `no_quorum`."}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
    Answer:
      description: Counts over the covered edges. `epoch` is the last epoch from `start` to `end`, and `total` counts all keys.
      type: object
      required: [direction, epoch, start, end, revision, scope, dimension, measure, confidence, source, pulled, total, partial, coverage, results]
      properties:
        restricted: {type: boolean, description: "The token is for one customer. Totals and counts of edges are 0, and shares are 1, or 0 if partial."}
        time_basis: {$ref: "#/components/schemas/TimeBasis"}
        max_delay: {$ref: "#/components/schemas/MaxDelay"}
        layer: {type: string, description: Absent for the default layer.}
        labels: {$ref: "#/components/schemas/Labels"}
        epoch: {$ref: "#/components/schemas/Epoch"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        revision: {type: integer}
        scope: {$ref: "#/components/schemas/Scope"}
        region: {type: string}
        edge: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        dimension: {$ref: "#/components/schemas/Dimension"}
        filters: {type: object, additionalProperties: {type: string}}
        measure: {$ref: "#/components/schemas/Measure"}
        byte_layer: {type: string}
        confidence: {type: number}
        databases: {type: array, items: {$ref: "#/components/schemas/Database"}, description: The database of each derived field of the query.}
        target: {$ref: "#/components/schemas/AnswerTarget"}
        source: {$ref: "#/components/schemas/Source"}
        row_tier: {$ref: "#/components/schemas/RowTier"}
        pulled: {type: boolean, description: "The edges counted the answer from their retained samples, on request."}
        total: {type: number}
        partial: {type: boolean}
        coverage: {$ref: "#/components/schemas/Coverage"}
        uncovered: {type: array, items: {$ref: "#/components/schemas/Period"}}
        rounded: {type: boolean, description: "History has kept only a random sample of the small keys. The bounds allow for it."}
        may_omit_keys: {type: boolean}
        max_omitted_estimate: {type: number, description: "With `may_omit_keys`, the largest estimate that an unlisted key can have, if that is known. In a list that is shorter than `limit`, it is at least the upper bound of a key that sampling or rounding has dropped."}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionAnswer"}}
    Database:
      type: object
      required: [field, type, build_time, sha256]
      properties:
        field: {type: string, enum: [src_asn, src_country]}
        type: {type: string, description: The database_type in the file's metadata.}
        build_time: {$ref: "#/components/schemas/Time"}
        sha256: {type: string, description: The digest of the file.}
    Period:
      description: A part of the requested time that is not counted. An `expired` one makes the answer partial.
      type: object
      required: [start, end, reason]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        reason: {type: string, enum: [not_enrolled, expired, not_ended]}
    AnswerTarget:
      description: The contract's target for the scope. A key below `floor` packets is held to the floor's absolute error.
      type: object
      required: [relative_error, floor]
      properties:
        relative_error: {type: number}
        floor: {type: number, description: In the answer's measure.}
    CoveredIDs:
      description: The edges that are counted in every epoch of the answer that expects them, as ranges of IDs such as 1-16,18-4000.
      type: string
    Coverage:
      type: object
      required: [expected_count, covered_count, covered_ids, expected_edge_epoch_count, covered_edge_epoch_count, edge_epoch_share, estimated_traffic_share, degraded]
      properties:
        expected_count: {type: integer}
        covered_count: {type: integer}
        covered_ids: {$ref: "#/components/schemas/CoveredIDs"}
        expected_edge_epoch_count: {type: integer, description: "The expected summaries, one for each edge and epoch."}
        covered_edge_epoch_count: {type: integer}
        edge_epoch_share: {type: number}
        estimated_traffic_share: {type: number, description: In the answer's measure.}
        load_unknown: {type: boolean, description: "A missing edge has no known load, so `estimated_traffic_share` takes it to be as busy as the others."}
        missing: {type: array, description: Absent only with omit=missing., items: {$ref: "#/components/schemas/Gap"}}
        degraded: {type: array, items: {$ref: "#/components/schemas/Gap"}}
        unlisted_missing: {$ref: "#/components/schemas/GapCounts"}
        unlisted_degraded: {$ref: "#/components/schemas/GapCounts"}
        covered: {type: array, items: {type: string}}
        roster_unconfirmed: {type: boolean, description: "The scope may have hosts that the roster lacks, or the catalog may lack changes."}
        shard_load_unknown: {type: boolean, description: "Nothing is known of a whole shard's load, so `estimated_traffic_share` takes its edges to be as busy as the others."}
        customer_maps: {$ref: "#/components/schemas/CountedCustomerMaps"}
        unmapped_customers: {type: array, description: Requested or listed customers that the customer map had dropped in some of the epochs., items: {type: string}}
    CountedCustomerMaps:
      description: The customer maps under which the epochs were counted, in an answer that reads customers.
      type: array
      items:
        type: object
        required: [digest, first_epoch]
        properties:
          digest: {type: string, description: As in the status.}
          first_epoch: {$ref: "#/components/schemas/Epoch"}
    GapCounts:
      description: In a scope of over 5,000 edges, a list of over 500 gaps has only 10 of each reason, unless expand is missing or edges. These are the others.
      type: array
      items:
        type: object
        required: [reason, edge_count]
        properties:
          reason: {$ref: "#/components/schemas/Reason"}
          edge_count: {type: integer}
          max_epoch_count: {type: integer, description: The highest epoch_count of those gaps.}
          excess_packets: {type: integer, description: The sum over those gaps.}
    Gap:
      type: object
      required: [edge, reason]
      properties:
        edge: {type: string}
        reason: {$ref: "#/components/schemas/Reason"}
        epoch_count: {type: integer, description: "In a range, the epochs that have this gap."}
        reasons: {type: object, additionalProperties: {type: integer}, description: "In a range, the epochs of each reason, if there are several. `reason` is then one of them."}
        lost_packets: {type: integer}
        lost_samples: {type: integer}
        excess_packets: {type: integer, description: "The most packets that a degraded edge counted and that were not on the wire."}
    Result:
      description: "`unknown_key` marks a name that is not in the customer map."
      type: object
      required: [key, estimate, lower, upper, meets_target]
      properties:
        name: {type: string, description: The name of the key's autonomous system.}
        key: {type: string}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
        meets_target: {type: boolean}
        below_resolution: {type: boolean, description: Sampling or rounding alone can explain the estimate.}
        no_covered_edge: {type: boolean, description: "The count is 0, and every edge that can have the key is missing. The numbers then say nothing."}
        upper_unknown: {type: boolean, description: "For a customer's token after a late customer map. `upper` lacks traffic that may be the customer's, and is no bound."}
        unknown_key: {type: boolean}
    RegionAnswer:
      type: object
      required: [region, partial, expected_count, covered_count, covered_ids, results, total]
      properties:
        covered_ids: {$ref: "#/components/schemas/CoveredIDs"}
        region: {type: string}
        partial: {type: boolean}
        expected_count: {type: integer}
        covered_count: {type: integer}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        total: {type: number}
    Series:
      description: "`uncovered` lists the requested time that has no point."
      type: object
      required: [direction, scope, dimension, measure, key, confidence, step_seconds, pulled, partial, covered_ids, points]
      properties:
        restricted: {type: boolean, description: "The token is for one customer. Totals and counts of edges are 0, and shares are 1, or 0 if partial."}
        time_basis: {$ref: "#/components/schemas/TimeBasis"}
        max_delay: {$ref: "#/components/schemas/MaxDelay"}
        layer: {type: string, description: Absent for the default layer.}
        labels: {$ref: "#/components/schemas/Labels"}
        region: {type: string}
        edge: {type: string}
        names: {type: object, additionalProperties: {type: string}, description: The name of the autonomous system of each key that has one.}
        covered_ids: {$ref: "#/components/schemas/CoveredIDs"}
        scope: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        dimension: {$ref: "#/components/schemas/Dimension"}
        measure: {$ref: "#/components/schemas/Measure"}
        key: {type: string}
        confidence: {type: number}
        databases: {type: array, items: {$ref: "#/components/schemas/Database"}, description: The database of each derived field of the query.}
        customer_maps: {$ref: "#/components/schemas/CountedCustomerMaps"}
        step_seconds: {type: integer}
        filters: {type: object, additionalProperties: {type: string}}
        source: {$ref: "#/components/schemas/Source"}
        row_tier: {$ref: "#/components/schemas/RowTier"}
        pulled: {type: boolean}
        partial: {type: boolean}
        uncovered: {type: array, items: {$ref: "#/components/schemas/Period"}}
        points: {type: array, items: {$ref: "#/components/schemas/Point"}}
        keys: {type: array, description: "Set if there are several keys. `key` is the first, or empty in a series of the total.", items: {type: string}}
    Point:
      description: "`expected_count` and `covered_count` count summaries, which is edges times epochs."
      type: object
      required: [start, end, estimate, lower, upper, partial, expected_count, covered_count, edge_epoch_share, estimated_traffic_share, total]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
        partial: {type: boolean}
        expected_count: {type: integer}
        covered_count: {type: integer}
        below_resolution: {type: boolean}
        edge_epoch_share: {type: number}
        estimated_traffic_share: {type: number}
        roster_unconfirmed: {type: boolean, description: "The scope may have joins or leaves that `expected_count` lacks, also on an unreachable shard."}
        load_unknown: {type: boolean, description: "`estimated_traffic_share` is a guess, or 0 because it cannot be estimated."}
        unknown_key: {type: boolean, description: "`key` is not in the customer map."}
        no_covered_edge: {type: boolean, description: As in a result.}
        upper_unknown: {type: boolean, description: As in a result.}
        total: {type: number, description: "The traffic of the scope, without filters."}
        estimated_total: {type: number, description: "In a partial point, the traffic to which `estimated_traffic_share` refers."}
        results: {type: array, description: One for each of `keys`., items: {$ref: "#/components/schemas/Result"}}
    Changes:
      description: "`baseline_scale` is the length of the period over that of the baseline. `max_omitted_difference` bounds the estimated difference of a key that was not compared."
      type: object
      required: [scope, direction, dimension, measure, confidence, partial, period, baseline, baseline_scale, results]
      properties:
        time_basis: {$ref: "#/components/schemas/TimeBasis"}
        max_delay: {$ref: "#/components/schemas/MaxDelay"}
        layer: {type: string, description: Absent for the default layer.}
        labels: {$ref: "#/components/schemas/Labels"}
        scope: {$ref: "#/components/schemas/Scope"}
        region: {type: string}
        edge: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        dimension: {$ref: "#/components/schemas/Dimension"}
        filters: {type: object, additionalProperties: {type: string}}
        measure: {$ref: "#/components/schemas/Measure"}
        confidence: {type: number}
        partial: {type: boolean}
        period: {$ref: "#/components/schemas/ComparedPeriod"}
        baseline: {$ref: "#/components/schemas/ComparedPeriod"}
        baseline_scale: {type: number}
        max_omitted_difference: {type: number}
        results: {type: array, items: {$ref: "#/components/schemas/Change"}}
    Source: {type: string, enum: [summaries, history, pull, rows], description: "The data that the counts are from."}
    RowTier: {type: integer, description: "The coarsest tier of sample rows that was read. It is absent for tier 0, which has every row."}
    ComparedPeriod:
      type: object
      required: [source, epoch, start, end, total, partial, coverage]
      properties:
        source: {$ref: "#/components/schemas/Source"}
        row_tier: {$ref: "#/components/schemas/RowTier"}
        epoch: {$ref: "#/components/schemas/Epoch"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        total: {type: number}
        partial: {type: boolean}
        coverage: {$ref: "#/components/schemas/Coverage"}
        uncovered: {type: array, items: {$ref: "#/components/schemas/Period"}}
    Change:
      description: "The estimate is `period` minus `baseline`, which is already multiplied by `baseline_scale`. `trend` allows for the bounds and for missing edges."
      type: object
      required: [key, estimate, lower, upper, trend, period, baseline]
      properties:
        name: {type: string, description: The name of the key's autonomous system.}
        key: {type: string}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
        trend: {type: string, enum: [rose, fell, unclear]}
        period: {$ref: "#/components/schemas/Bounded"}
        baseline: {$ref: "#/components/schemas/Bounded"}
        unknown_key: {type: boolean}
        no_covered_edge: {type: boolean, description: "One of the periods has no covered edge that can have the key. Its 0 and the difference then say nothing."}
    Bounded:
      type: object
      required: [estimate, lower, upper]
      properties:
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
    ExportStep:
      description: A step without a covered edge has no results.
      type: object
      required: [start, end, export_end, dimension, direction, measure, total, partial, covered_share, expected_count, covered_count, covered_ids, results]
      properties:
        time_basis: {$ref: "#/components/schemas/TimeBasis"}
        max_delay: {$ref: "#/components/schemas/MaxDelay"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        export_end: {$ref: "#/components/schemas/Time", description: The end of the last step.}
        dimension: {$ref: "#/components/schemas/Dimension"}
        direction: {$ref: "#/components/schemas/Direction"}
        measure: {$ref: "#/components/schemas/Measure"}
        source: {$ref: "#/components/schemas/Source"}
        total: {type: number, description: "The traffic of the scope, without filters."}
        partial: {type: boolean}
        uncovered: {type: array, items: {$ref: "#/components/schemas/Period"}}
        covered_share: {type: number}
        load_unknown: {type: boolean}
        expected_count: {type: integer}
        covered_count: {type: integer}
        covered_ids: {$ref: "#/components/schemas/CoveredIDs"}
        expected_edge_epochs: {type: integer}
        covered_edge_epochs: {type: integer}
        estimated_total: {type: number, description: "In a partial step, `total` and the estimated traffic of the missing edges."}
        estimated_traffic_share: {type: number, description: "The counted share of that, or 0 if it is unknown."}
        max_omitted_estimate: {type: number, description: No key that is not listed has a larger estimate.}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Unusual:
      type: object
      required: [epoch, direction, measure, has_history, partial, results]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        direction: {$ref: "#/components/schemas/Direction"}
        measure: {$ref: "#/components/schemas/Measure"}
        has_history: {type: boolean, description: "A usual range is known. Otherwise `results` is empty."}
        partial: {type: boolean, description: "Edges are missing, so a change can be absent from `results`."}
        results: {type: array, items: {$ref: "#/components/schemas/UnusualKey"}}
    UnusualKey:
      description: Packets or bytes per second.
      type: object
      required: [key, estimate, lower, upper, usual_low, usual_high]
      properties:
        key: {type: string}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
        usual_low: {type: number}
        usual_high: {type: number}
    Percentiles:
      description: "`gap_count` of the `step_count` samples lack an edge, have a conflict or have expired. Unless `upper_allows_for_gaps`, upper bounds hold only for the counted traffic."
      type: object
      required: [scope, start, end, direction, dimension, measure, confidence, percentile, rule, step_seconds, step_count, gap_count, partial, upper_allows_for_gaps, covered_ids, covered_share, results]
      properties:
        restricted: {type: boolean, description: "The token is for one customer. Totals and counts of edges are 0, and shares are 1, or 0 if partial."}
        layer: {type: string, description: Absent for the default layer.}
        scope: {$ref: "#/components/schemas/Scope"}
        region: {type: string}
        edge: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        filters: {type: object, additionalProperties: {type: string}}
        dimension: {$ref: "#/components/schemas/Dimension"}
        covered_ids: {$ref: "#/components/schemas/CoveredIDs"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        direction: {$ref: "#/components/schemas/Direction"}
        measure: {$ref: "#/components/schemas/Measure"}
        confidence: {type: number}
        percentile: {type: integer}
        rule: {type: string}
        step_seconds: {type: integer}
        step_count: {type: integer}
        gap_count: {type: integer}
        partial: {type: boolean}
        upper_allows_for_gaps: {type: boolean}
        customer_maps: {$ref: "#/components/schemas/CountedCustomerMaps"}
        covered_share: {type: number}
        load_unknown: {type: boolean, description: "A step has `load_unknown`, so `covered_share` is a guess."}
        uncovered: {type: array, items: {$ref: "#/components/schemas/Period"}}
        results: {type: array, items: {$ref: "#/components/schemas/PercentileResult"}}
    PercentileBatch:
      allOf: [{$ref: "#/components/schemas/Percentiles"}]
      type: object
      required: [last]
      properties:
        last: {type: boolean}
    PercentileResult:
      description: "A count over one step. `key` is empty for the total, and `at` is the start of the step at the rank. With `below_resolution`, a step's sampling error is over 5% of the estimate."
      type: object
      required: [key, estimate, lower, upper]
      properties:
        name: {type: string, description: The name of the key's autonomous system.}
        key: {type: string}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
        below_resolution: {type: boolean}
        no_covered_edge: {type: boolean, description: No step has a covered edge that can have the key.}
        dropped: {type: boolean, description: "Among all customers: the map had dropped this one in some steps, whose traffic counted for others."}
        at: {$ref: "#/components/schemas/Time"}
    Suggestions:
      type: object
      required: [suggestions]
      properties:
        suggestions: {type: array, items: {$ref: "#/components/schemas/Suggestion"}}
    Suggestion:
      description: "A key has a `dimension`, and an edge a `region`. A region or an edge outside the default layer has a `layer`."
      type: object
      required: [kind, value, exact]
      properties:
        kind: {type: string, enum: [key, region, edge]}
        dimension: {$ref: "#/components/schemas/Dimension"}
        value: {type: string}
        exact: {type: boolean}
        region: {type: string}
        layer: {type: string}
    Choices:
      description: "`total_field` is a filter whose value is also a key. The count of that key, under the other filters, is the total of the filtered traffic."
      type: object
      required: [selected, dimensions, pull_seconds, row_seconds]
      properties:
        selected: {$ref: "#/components/schemas/Choice"}
        dimensions: {type: array, items: {$ref: "#/components/schemas/Choice"}}
        label_values: {type: object, description: Up to 200 values of each label., additionalProperties: {type: array, items: {type: string}}}
        pull_seconds: {type: integer, description: How far back a pull reaches.}
        row_seconds: {type: integer, description: "How far back sample rows reach, which answer what a pull does not. It is 0 on a server without them."}
        total_field: {$ref: "#/components/schemas/Dimension"}
    Choice:
      type: object
      required: [dimension, pulled, range_pulled]
      properties:
        dimension: {$ref: "#/components/schemas/Dimension"}
        pulled: {type: boolean, description: One epoch needs a pull.}
        range_pulled: {type: boolean, description: A range or a series needs a pull.}
    Verdict:
      type: object
      required: [epoch, start, end, direction, partial, checks]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        direction: {$ref: "#/components/schemas/Direction"}
        partial: {type: boolean}
        checks: {type: array, items: {$ref: "#/components/schemas/Check"}}
    Check:
      description: "For a target, `achieved` is the error within which 95% of the checked keys of the worst region or edge are. `dimension`, `key` and `scope` name the key that has it."
      type: object
      required: [kind, verdict, achieved, limit, unit]
      properties:
        kind: {type: string, enum: [fleet_budget, fleet_target, region_target, edge_target, watch]}
        verdict: {type: string, enum: [met, unmet, unknown]}
        achieved: {type: number}
        limit: {type: number}
        unit: {type: string, enum: [samples_per_second, relative_error]}
        measure: {type: string, enum: [packets, bytes], description: That of a target or a watch.}
        dimension: {$ref: "#/components/schemas/Dimension"}
        key: {type: string}
        scope: {type: string}
        checked_count: {type: integer}
        unmet_count: {type: integer}
        scope_count: {type: integer, description: The covered regions or edges to which the target applies.}
        unmet_scope_count: {type: integer, description: Those of them that were found to miss it.}
        checked_scope_count: {type: integer, description: "Set if only that many regions or edges were checked. `verdict` is then `unmet` or `unknown`."}
        note: {type: string}
    Status:
      description: "`leader` names the first shard's leader, and is empty if there is none."
      type: object
      required: [name, leader, ready, version, sketch, dimensions, customers, shards]
      properties:
        layers: {type: array, description: "Absent if the default layer is the only one, and counts no flows.", items: {$ref: "#/components/schemas/Layer"}}
        name: {type: string}
        leader: {type: string}
        ready: {type: boolean}
        version: {type: string}
        feature_version: {type: integer, description: A feature version that every shard has reached.}
        sketch: {type: string}
        derived_fields: {type: array, description: The fields for which this coordinator has a database., items: {$ref: "#/components/schemas/Dimension"}}
        dimensions: {type: array, items: {$ref: "#/components/schemas/Dimension"}}
        customers: {$ref: "#/components/schemas/CustomerMap"}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardStatus"}}
        unconfirmed_epoch: {type: integer, description: "A recovery may have lost the changes since this epoch. All answers are partial until the roster is confirmed."}
        unknown_shards: {type: array, description: "Shards that call the cluster and have yet to register, which takes a leader.", items: {type: integer}}
        uncertain_spans: {type: array, items: {$ref: "#/components/schemas/UncertainSpan"}}
        copy_reason: {type: string, description: Why this coordinator is a read-only copy of its shard.}
        unknown_edge_ids: {type: array, description: Edges that try to report with credentials that the roster lacks., items: {type: integer}}
        relays: {type: array, description: The site relays by name., items: {$ref: "#/components/schemas/RelayStatus"}}
        unenrolled_hosts: {type: array, description: Up to 20 hosts of each state., items: {$ref: "#/components/schemas/UnenrolledHost"}}
        allocation: {$ref: "#/components/schemas/FleetExplanation"}
        shard_shortfalls: {type: array, description: "While the planning shard is unreachable, the targets that this coordinator's shard leaves unmet.", items: {$ref: "#/components/schemas/Shortfall"}}
        latest: {$ref: "#/components/schemas/EpochStatus"}
    TimeBasis:
      description: "Set in a layer that counts flows. With `export`, the bounds hold the packets of the flows that were exported in the period. With `wire`, they hold the packets that passed in it."
      type: string
      enum: [export, wire]
    MaxDelay: {type: integer, description: "With `time_basis`: the most seconds from a packet to the export of its flow."}
    Layer:
      type: object
      required: [name, shards]
      properties:
        name: {type: string}
        max_delay_seconds: {type: number, description: "Set if the layer counts flows at their export, up to that long after their packets."}
        shards: {type: array, items: {type: integer}}
    UnenrolledHost:
      description: A host that has tried to join, and is not enrolled.
      type: object
      required: [name, state]
      properties:
        name: {type: string}
        state: {type: string, enum: [pending, refused, ignored], description: "A pending host waits for the first shard, a refused one is missing from answers, and an ignored one has a false or leaked token, or a removed edge's credential."}
        cause: {type: string}
        region: {type: string}
        join_token: {type: string, description: The token's name.}
        first_epoch: {$ref: "#/components/schemas/Epoch"}
    ShardStatus:
      type: object
      required: [shard, leader, term, regions, edge_count, connected_edge_count, backlog_count, coordinators]
      properties:
        shard: {type: integer}
        leader: {type: string}
        term: {type: integer}
        regions: {type: array, items: {type: string}}
        edge_count: {type: integer}
        connected_edge_count: {type: integer}
        backlog_count: {type: integer}
        deferring: {type: boolean, description: "The leader has deferred a summary in the last minute, because the disks are nearly full."}
        coordinators: {type: array, items: {$ref: "#/components/schemas/CoordinatorStatus"}}
        preferred_leader: {type: string, description: The member that leads while all are healthy. Absent unless the shard shares its machines.}
        feature_version: {type: integer, description: "Rises once every member runs a release that has it. Absent if no reachable member reports one."}
        is_starting: {type: boolean, description: "No reachable member has run for 30 s, so unknown_edge_ids may be incomplete."}
        catalog_version: {type: integer, description: "The version of the leader's catalog. Absent without a reachable leader."}
        catalog_error: {type: string, description: "Why the shard's leader has been unable to copy the first shard's catalog for 5 s."}
        history: {$ref: "#/components/schemas/HistoryStatus"}
    HistoryStatus:
      description: The tables of a shard's history on each of its coordinators, without the sample rows. Absent without a reachable leader.
      type: object
      required: [budget_bytes, stored_bytes, bytes_after_30_days, final_bytes, coarsening_factor, overload_factor, levels]
      properties:
        budget_bytes: {type: integer, description: "The tables' part of history_bytes. It is lower while most of the shard's disks are nearly full."}
        stored_bytes: {type: integer}
        bytes_after_30_days: {type: integer, description: "Extrapolated from the newest periods, or 0 until an epoch is recorded."}
        final_bytes: {type: integer, description: The same once every level has reached its retention.}
        coarsening_factor: {type: integer, description: "1, unless the budget makes new tables keep that many times fewer small keys."}
        overload_factor: {type: integer, description: "The same for new epochs, while the leader lacks the CPU to keep history up to date."}
        levels:
          type: array
          items:
            type: object
            required: [level, stored_bytes]
            properties:
              level: {type: string, enum: [epoch, minute, five_minutes, hour, day, archive]}
              start: {type: string, format: date-time, description: That of the oldest period. Absent if there is none yet.}
              stored_bytes: {type: integer}
              is_shortened: {type: boolean, description: The budget has deleted periods before the end of their retention.}
    CoordinatorStatus:
      type: object
      required: [name, address, state, applied_index]
      properties:
        name: {type: string}
        machine: {type: string}
        address: {type: string}
        state: {type: string}
        waiting_for: {type: array, items: {type: string}}
        backup:
          description: Absent unless the coordinator has scheduled backups.
          type: object
          properties:
            time: {type: string, format: date-time, description: The start of the newest one.}
            failing: {type: boolean}
        is_learner: {type: boolean, description: The member has no vote. Only a member of its shard reports this.}
        applied_index: {type: integer}
        api_url: {type: string, description: Absent until that coordinator has answered this one once.}
    EpochStatus:
      type: object
      required: [epoch, start, end, revision, partial, expected_count, covered_count]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        revision: {type: integer}
        partial: {type: boolean}
        expected_count: {type: integer}
        covered_count: {type: integer}
    CustomerMap:
      type: object
      required: [prefix_count, customer_count, first_epoch]
      properties:
        prefix_count: {type: integer}
        customer_count: {type: integer}
        digest: {type: string, description: 16 hexadecimal digits that identify the map.}
        first_epoch: {$ref: "#/components/schemas/Epoch"}
    CustomerMapChange:
      description: A customer is dropped if it loses its last prefix. Each list has at most 1,000 names. `first_epoch` is 0 in a dry run.
      allOf: [{$ref: "#/components/schemas/CustomerMap"}]
      type: object
      required: [added_prefix_count, removed_prefix_count, moved_prefix_count, added_customer_count, dropped_customer_count, added_customers, dropped_customers]
      properties:
        added_prefix_count: {type: integer}
        removed_prefix_count: {type: integer}
        moved_prefix_count: {type: integer}
        added_customer_count: {type: integer}
        dropped_customer_count: {type: integer}
        added_customers: {type: array, items: {type: string}}
        dropped_customers: {type: array, items: {type: string}}
        confirmation_reason: {type: string, description: Set in a dry run if the map needs confirm.}
    FleetView:
      description: Budgets are per second, and are those that were in force in the epoch.
      type: object
      required: [direction, epoch, sample_rate_budget, edge_sample_rate_budget, summary_bytes_limit, sample_rate_budgets, timeline, regions, region_count, partial_region_count, unknown_region_count, edges]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        sample_rate_budget: {type: number}
        edge_sample_rate_budget: {type: number}
        summary_bytes_limit: {type: integer}
        budget_from_plan: {type: boolean, description: "The fleet budget follows the load and is not stored, so `sample_rate_budget` is that of the current plan."}
        sample_rate_budgets: {type: array, description: "The fleet budget along the timeline, with null where it followed the load and is not stored.", items: {type: number, nullable: true}}
        timeline: {type: array, items: {$ref: "#/components/schemas/RegionLoad"}}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionView"}}
        region_count: {type: integer, description: "The regions that `match` selects, whatever `limit` and `offset` are."}
        partial_region_count: {type: integer, description: Those of them that are partial.}
        unknown_region_count: {type: integer, description: Those of them without a covered edge.}
        edges: {type: array, items: {$ref: "#/components/schemas/EdgeLoad"}}
        direction: {$ref: "#/components/schemas/Direction"}
    Load:
      description: Totals of one epoch.
      type: object
      required: [packets, bytes, sampled_packets, summary_bytes]
      properties:
        packets: {type: integer}
        bytes: {type: integer}
        sampled_packets: {type: integer}
        summary_bytes: {type: integer}
    RegionLoad:
      allOf: [{$ref: "#/components/schemas/Load"}]
      type: object
      required: [epoch, region, expected_count, covered_count, degraded_count, partial]
      properties:
        partial: {type: boolean}
        epoch: {$ref: "#/components/schemas/Epoch"}
        region: {type: string}
        expected_count: {type: integer}
        covered_count: {type: integer}
        degraded_count: {type: integer}
        rounding_variance: {type: number, description: "In a region's row: about the variance, in packets squared, that rounding adds to a small key that is on all its covered edges."}
        roster_unconfirmed: {type: boolean}
    RegionView:
      description: "`recent_packets` follows the timeline, with null where the region is partial."
      allOf: [{$ref: "#/components/schemas/RegionLoad"}]
      type: object
      required: [recent_packets]
      properties:
        recent_packets: {type: array, items: {type: integer, nullable: true}}
        unknown: {type: boolean, description: "No edge is covered, so the zero totals say nothing."}
        missing_edges: {type: array, maxItems: 20, items: {type: string}}
        accuracy: {$ref: "#/components/schemas/Accuracy"}
    EdgeLoad:
      allOf: [{$ref: "#/components/schemas/Load"}]
      type: object
      required: [edge, probability, quantum]
      properties:
        edge: {type: string}
        probability: {type: number}
        quantum: {type: number}
        reason: {$ref: "#/components/schemas/Reason"}
    Edge:
      type: object
      required: [id, name, region]
      properties:
        id: {type: integer}
        name: {type: string}
        region: {type: string}
        peak_packet_rate: {type: number}
        directions: {$ref: "#/components/schemas/Directions"}
    NewEdge:
      description: "`token_hash` is the SHA-256 digest of a random token that the caller keeps for the edge's credential."
      type: object
      required: [name, region, token_hash]
      properties:
        layer: {type: string, description: Absent for the default layer.}
        name: {type: string}
        region: {type: string}
        peak_packet_rate: {type: number}
        shard: {type: integer}
        token_hash: {type: string, format: byte}
        id: {type: integer, description: The ID in the credential of an edge whose enrollment a recovery lost. Accepted only until the roster is confirmed.}
        first_epoch: {type: integer, description: "With id, the first_epoch in the credential of a host that had joined."}
        directions: {$ref: "#/components/schemas/Directions"}
    Relay:
      type: object
      required: [name, region, address]
      properties:
        name: {type: string}
        region: {type: string}
        address: {type: string, description: The host and port that the region's edges dial.}
    NewRelay:
      allOf: [{$ref: "#/components/schemas/Relay"}]
      type: object
      required: [token_hash, public_key]
      properties:
        token_hash: {type: string, format: byte, description: The SHA-256 hash of a random token that the caller has generated.}
        public_key: {type: string, format: byte, description: "The Ed25519 key whose seed is the HMAC-SHA256 of the token under the key `sketchmon relay key 1`."}
    AddedRelay:
      allOf: [{$ref: "#/components/schemas/Relay"}]
      type: object
      required: [coordinators, authority]
      properties:
        coordinators: {type: array, items: {type: string}}
        authority: {type: string}
    RelayStatus:
      allOf: [{$ref: "#/components/schemas/Relay"}]
      type: object
      required: [connected, edge_count]
      properties:
        connected: {type: boolean, description: The relay has a working stream to the leader of its region's shard.}
        edge_count: {type: integer, description: The edges that reach that leader through the relay.}
    JoinTokenLimits:
      type: object
      required: [name, region, max_join_count, expires_at]
      properties:
        layer: {type: string, description: Absent for the default layer.}
        labels: {$ref: "#/components/schemas/Labels"}
        name: {type: string}
        region: {type: string}
        max_join_count: {type: integer, minimum: 1, description: The number of edges that the token enrolls in all.}
        expires_at: {type: string, format: date-time}
        peak_packet_rate: {type: number}
    NewJoinToken:
      allOf: [{$ref: "#/components/schemas/JoinTokenLimits"}]
      type: object
      required: [token_hash]
      properties:
        token_hash: {type: string, format: byte, description: The SHA-256 hash of a random token that the caller has generated.}
    JoinToken:
      allOf: [{$ref: "#/components/schemas/JoinTokenLimits"}]
      type: object
      required: [join_count, revoked]
      properties:
        join_count: {type: integer}
        revoked: {type: boolean}
        leaked: {type: boolean, description: "The token is revoked, and its hosts affect no answer."}
    NewToken:
      type: object
      required: [name, role, token_hash]
      properties:
        customer: {type: string, description: "Limits a token with the role `read` to the counts of this customer."}
        name: {type: string}
        role: {type: string, enum: [read, admin]}
        token_hash: {type: string, format: byte, description: "The SHA-256 hash of the token, which needs at least 128 random bits."}
        expires_at: {type: string, format: date-time}
    Token:
      type: object
      required: [name, role, state, created_at]
      properties:
        customer: {type: string, description: "Limits a token with the role `read` to the counts of this customer."}
        name: {type: string}
        role: {type: string, enum: [read, admin]}
        state: {type: string, enum: [usable, expired, revoked]}
        created_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
    AuditEntry:
      type: object
      required: [version, time, actor, description]
      properties:
        version: {type: integer, description: The catalog's version after the change.}
        time: {type: string, format: date-time}
        actor: {type: string}
        description: {type: string}
    CreatedJoinToken:
      allOf: [{$ref: "#/components/schemas/JoinToken"}]
      type: object
      required: [coordinators, authority]
      properties:
        coordinators: {type: array, items: {type: string}}
        authority: {type: string}
        cluster_id: {type: string, description: "Identifies the cluster. A token's file has it in the line `# cluster_id: ID`, so that a host with another cluster's credential joins again."}
    Region:
      type: object
      required: [name, shard, edge_count]
      properties:
        layer: {type: string, description: Absent for the default layer.}
        name: {type: string}
        shard: {type: integer}
        edge_count: {type: integer}
        first_epoch: {type: integer, description: The first epoch that the shard owns. Absent if the region has never moved.}
        moving_to: {type: integer, description: The shard of a move that is neither committed nor aborted.}
    ActivationRequest:
      type: object
      required: [shard_count]
      properties:
        shard_count: {type: integer, minimum: 1, maximum: 1000, description: It includes the shards that were added after a backup.}
        peer_addresses: {type: array, maxItems: 5000, items: {type: string}, description: "Coordinators that no catalog or configuration lists, as host:port."}
        generations: {type: array, items: {type: string}, description: The generation of each copy in a dry run.}
    Activation:
      type: object
      required: [shards]
      properties:
        shards: {type: array, items: {$ref: "#/components/schemas/ActivatedShard"}}
        unconfirmed_epoch: {$ref: "#/components/schemas/Epoch"}
    ActivatedShard:
      type: object
      required: [shard, state, catalog_version]
      properties:
        shard: {type: integer}
        state: {type: string, enum: [copy, activated, active, unavailable]}
        leader: {type: string}
        generation: {type: string}
        catalog_version: {type: integer, description: From before the activation.}
    UncertainSpan:
      description: Epochs whose answers a recovery has left with `roster_unconfirmed`. Without `regions`, it applies to all.
      type: object
      required: [first_epoch, last_epoch, reason]
      properties:
        first_epoch: {$ref: "#/components/schemas/Epoch"}
        last_epoch: {$ref: "#/components/schemas/Epoch"}
        regions: {type: array, items: {type: string}}
        reason: {type: string, enum: [lost_changes, lost_joins, undated_update, undated_map]}
    RegionMove:
      type: object
      required: [regions, shard]
      properties:
        regions: {type: array, minItems: 1, items: {type: string}}
        shard: {type: integer}
    EdgeUpdate:
      description: A new `token_hash` revokes the previous token at once.
      type: object
      required: [name]
      properties:
        name: {type: string}
        region: {type: string}
        peak_packet_rate: {type: number}
        token_hash: {type: string, format: byte}
        directions: {$ref: "#/components/schemas/Directions"}
    Enrollment:
      description: Everything in an edge's credential except its token.
      allOf: [{$ref: "#/components/schemas/Edge"}]
      type: object
      required: [first_epoch, coordinators, authority]
      properties:
        first_epoch: {$ref: "#/components/schemas/Epoch"}
        coordinators: {type: array, items: {type: string}}
        authority: {type: string}
    Contract:
      type: object
      required: [fleet, region, edge, watches, budgets]
      properties:
        fleet: {$ref: "#/components/schemas/Target"}
        region: {$ref: "#/components/schemas/Target"}
        edge: {$ref: "#/components/schemas/Target"}
        watches: {type: array, items: {$ref: "#/components/schemas/Watch"}}
        budgets: {$ref: "#/components/schemas/Budgets"}
        overrides: {type: array, items: {$ref: "#/components/schemas/Override"}}
        key_lists:
          description: Whether edges round small keys more coarsely than listed ones. Absent means `none`.
          type: string
          enum: [none, precise, coarse]
        billing_time_zone:
          description: The IANA name of the zone whose midnights cut the regions' daily customer tables. Absent means `UTC`.
          type: string
    Target:
      description: "`relative_error` applies to packets, and `byte_error` to bytes. 0 sets no target in that measure."
      type: object
      required: [relative_error, min_share, min_packets]
      properties:
        relative_error: {type: number}
        min_share: {type: number}
        min_packets: {type: number}
        byte_error: {type: number}
    Override:
      description: Other targets for the regions that have all of `labels`, and for their edges. Only the first override that matches applies.
      type: object
      required: [labels]
      properties:
        labels: {type: object, additionalProperties: {type: string}}
        region: {$ref: "#/components/schemas/TargetOverride"}
        edge: {$ref: "#/components/schemas/TargetOverride"}
    TargetOverride:
      description: An absent property keeps the value of the contract's own target.
      type: object
      properties:
        relative_error: {type: number}
        min_share: {type: number}
        min_packets: {type: number}
        byte_error: {type: number}
    Watch:
      type: object
      required: [dimension, key, relative_error, min_packets]
      properties:
        direction: {$ref: "#/components/schemas/Direction"}
        dimension: {$ref: "#/components/schemas/Dimension"}
        key: {type: string}
        relative_error: {type: number}
        min_packets: {type: number}
        byte_error: {type: number}
    Budgets:
      type: object
      required: [edge_sample_rate, fleet_sample_rate_per_edge, min_fleet_sample_rate, surge_share, summary_bytes]
      properties:
        edge_sample_rate: {type: number}
        fleet_sample_rate_per_edge: {type: number, description: "-1 if not set. While neither fleet budget is set, the budget follows the load."}
        min_fleet_sample_rate: {type: number, description: "-1 if not set. While neither fleet budget is set, the budget follows the load."}
        surge_share: {type: number}
        surge_growth: {type: number}
        summary_bytes: {type: integer}
        fleet_summary_bytes: {type: integer, description: "The fleet's summaries in one epoch. If absent, 0 or -1, it is 1.5 times the usual bytes, and limits only a flood of random keys."}
        byte_price: {type: number, description: "The sampled packets that one summary byte is worth. If absent or -1, the allocator derives it."}
    ContractChange:
      type: object
      required: [current, proposed]
      properties:
        first_epoch: {$ref: "#/components/schemas/Epoch"}
        current: {$ref: "#/components/schemas/FleetExplanation"}
        proposed: {$ref: "#/components/schemas/FleetExplanation"}
    FleetExplanation:
      description: "`egress` is present if an edge counts egress. The other properties then describe ingress, with its share of the budget."
      type: object
      required: [version, edge_count, reporting_edge_count, data_age_seconds, load, cost, sample_rate_budget, surge_sample_rate, accuracy, regions, shortfalls, watches]
      properties:
        version: {$ref: "#/components/schemas/PlanVersion"}
        edge_count: {type: integer}
        omitted_region_count: {type: integer, description: The regions that `regions` leaves out. The other properties include them.}
        reporting_edge_count: {type: integer}
        data_age_seconds: {type: number}
        load: {$ref: "#/components/schemas/LoadForecast"}
        cost: {$ref: "#/components/schemas/Cost"}
        sample_rate_budget: {type: number}
        summary_bytes_budget: {type: number, description: "The uplink budget of one epoch. While it binds, a shortfall has gave_way_to `fleet_summary_bytes`."}
        surge_sample_rate: {type: number}
        accuracy: {$ref: "#/components/schemas/Accuracy"}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionExplanation"}}
        shortfalls: {type: array, items: {$ref: "#/components/schemas/Shortfall"}}
        watches: {type: array, items: {$ref: "#/components/schemas/WatchExplanation"}}
        target_costs: {type: array, items: {$ref: "#/components/schemas/TargetCost"}}
        byte_price: {type: number, description: The sampled packets that the plan spends to save one summary byte.}
        egress: {$ref: "#/components/schemas/FleetExplanation"}
    TargetCost:
      description: What one target adds to the cost of the wider ones. The rows sum to the plan's `cost`.
      type: object
      required: [target, scope_count, cost]
      properties:
        target: {type: string, description: "`fleet_target`, `region_target`, `edge_target`, `min_samples` or `watch`"}
        labels: {type: object, additionalProperties: {type: string}, description: Those of the override that sets the target.}
        scope_count: {type: integer, description: "The regions or edges that have the target, or the watches."}
        cost: {$ref: "#/components/schemas/Cost"}
    RegionExplanation:
      type: object
      required: [region, edge_count, load, min_probability, max_probability, cost, surge_sample_rate, accuracy]
      properties:
        region: {type: string}
        edge_count: {type: integer}
        load: {$ref: "#/components/schemas/LoadForecast"}
        override_labels: {type: object, additionalProperties: {type: string}, description: Those of the contract's override that applies to the region.}
        min_probability: {type: number}
        max_probability: {type: number}
        cost: {$ref: "#/components/schemas/Cost"}
        surge_sample_rate: {type: number}
        accuracy: {$ref: "#/components/schemas/Accuracy"}
    EdgeExplanation:
      description: "`binding` names the constraint that sets `probability`, and `reason` explains it."
      type: object
      required: [direction, edge, region, has_data, data_age_seconds, load, probability, quantum, exporter_rate, binding, reason, cost, sample_allowance, accuracy]
      properties:
        edge: {type: string}
        region: {type: string}
        has_data: {type: boolean}
        data_age_seconds: {type: number}
        load: {$ref: "#/components/schemas/LoadForecast"}
        probability: {type: number}
        quantum: {type: number}
        exporter_rate: {type: number}
        binding: {type: string}
        reason: {type: string}
        cost: {$ref: "#/components/schemas/Cost"}
        sample_allowance: {type: number}
        accuracy: {$ref: "#/components/schemas/Accuracy"}
        direction: {$ref: "#/components/schemas/Direction"}
    WatchExplanation:
      description: "`extra_sample_rate` is the sampled packets per second that the watch adds, or would add if its target were met."
      type: object
      required: [direction, dimension, key, packet_rate, edge_count, accuracy, extra_sample_rate, reason]
      properties:
        dimension: {$ref: "#/components/schemas/Dimension"}
        key: {type: string}
        packet_rate: {type: number}
        edge_count: {type: integer}
        accuracy: {$ref: "#/components/schemas/Accuracy"}
        extra_sample_rate: {type: number}
        reason: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        unknown_shards:
          description: In a dry run, the shards that did not reply, and whose traffic of the key the other fields lack.
          type: array
          items: {type: string}
    Shortfall:
      description: Targets that are unmet, limited by the constraint in gave_way_to. With `unplanned_load`, a target or the fleet budget that the last epoch missed.
      type: object
      required: [scope, count, gave_way_to, worst_error, reason]
      properties:
        scope: {$ref: "#/components/schemas/Scope"}
        count: {type: integer}
        gave_way_to: {type: string}
        worst_error: {type: number}
        reason: {type: string}
    PlanVersion:
      type: object
      required: [term, sequence]
      properties:
        term: {type: integer}
        sequence: {type: integer}
    LoadForecast:
      description: Packets per second.
      type: object
      required: [low, expected, high]
      properties:
        low: {type: number}
        expected: {type: number}
        high: {type: number}
    Cost:
      description: Sampled packets per second, and summary bytes per epoch.
      type: object
      required: [sample_rate, summary_bytes]
      properties:
        sample_rate: {type: number}
        summary_bytes: {type: number}
    Accuracy:
      type: object
      required: [floor_packets, target_error, planned_error]
      properties:
        floor_packets: {type: number}
        target_error: {type: number}
        planned_error: {type: number}
        floor_bytes: {type: number}
        byte_target_error: {type: number}
        planned_byte_error: {type: number}
        gave_way_to: {type: string}
    AlertConfig:
      type: object
      required: [alertmanagers, rules]
      properties:
        alertmanagers: {type: array, items: {type: string}}
        rules: {type: array, items: {$ref: "#/components/schemas/AlertRule"}}
    AlertRule:
      description: Without `key`, the rule applies to any key of the dimension. A rule has either `below`, or `above` or `thresholds`.
      type: object
      required: [name, dimension, unit]
      properties:
        layer: {type: string, description: Absent for the default layer.}
        match_labels: {$ref: "#/components/schemas/Labels"}
        name: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        dimension: {$ref: "#/components/schemas/Dimension"}
        key: {type: string}
        region: {type: string}
        edge: {type: string}
        unit: {$ref: "#/components/schemas/Unit"}
        above: {type: number}
        clear_below: {type: number}
        below: {type: number}
        clear_above: {type: number}
        filters: {type: object, additionalProperties: {type: string}, description: "A value or a range for each listed field. Only matching packets count."}
        window: {type: string, description: "The sliding time over which the rate is taken, from `1s` to `10s`. The default is the epoch."}
        for: {type: string, description: "How long a key must be past the threshold before it fires, such as `30s`."}
        labels: {type: object, additionalProperties: {type: string}}
        by: {type: string, description: "`region` or `label.NAME`. The rule applies to each of its values, a group, by itself."}
        thresholds: {type: object, additionalProperties: {type: number}, description: "Replaces `above` for each listed key. With `by`, a key is GROUP+KEY, and either can be `*`."}
        except: {type: array, items: {type: string}, description: "Keys that never fire, in the form of `thresholds`."}
        prefix_length: {type: integer, description: Sums `src_prefix` or `dst_addr` by IPv4 prefixes of this length.}
        ipv6_prefix_length: {type: integer}
        baseline_factor: {type: number, description: "Raises each key's threshold to this multiple of its usual rate. `above` is then the minimum."}
        announce: {type: boolean, description: Lets `alerts announce` announce the proved filter rules of this rule's alerts.}
    AlertBaseline:
      type: object
      required: [rate, held_until]
      properties:
        rate: {type: number, description: "The key's usual rate, or 0 if it has no history."}
        held_until: {$ref: "#/components/schemas/Time", description: When a key that keeps firing gets a new baseline.}
    AlertDryRunRequest:
      allOf: [{$ref: "#/components/schemas/AlertConfig"}]
      type: object
      properties:
        earlier_breaches:
          description: In a call that continues another, the breaches of the last 30 minutes that have a baseline. Their keys keep it.
          type: array
          items: {$ref: "#/components/schemas/AlertBreach"}
    AlertDryRun:
      type: object
      required: [start, end, requested_end, breaches]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        requested_end: {$ref: "#/components/schemas/Time"}
        errors: {type: object, additionalProperties: {type: string}, description: "By rule, the first reason for which it could have missed a key."}
        breaches: {type: array, items: {$ref: "#/components/schemas/AlertBreach"}}
    AlertBreach:
      description: Consecutive epochs or minutes in which a key was past its threshold.
      type: object
      required: [rule, key, start, end, unit, threshold, peak]
      properties:
        rule: {type: string}
        group: {type: string}
        key: {type: string}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        unit: {$ref: "#/components/schemas/Unit"}
        threshold: {type: number}
        peak: {type: number, description: The estimate that is furthest past the threshold.}
        minute_mean: {type: boolean, description: Set if any of the rates is the mean of a minute.}
        baseline: {$ref: "#/components/schemas/AlertBaseline"}
    AlertState:
      allOf: [{$ref: "#/components/schemas/AlertConfig"}]
      type: object
      required: [evaluations, alerts]
      properties:
        evaluations: {type: object, additionalProperties: {$ref: "#/components/schemas/Evaluation"}}
        alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
        config_version: {type: integer, description: The number of changes of the configuration.}
        configured_at: {$ref: "#/components/schemas/Time"}
        delivery_error: {type: string}
    FiringReport:
      description: The rules are only a comment unless the verdict is `attack`, or `unproved` with that parameter.
      allOf: [{$ref: "#/components/schemas/Alert"}]
      type: object
      required: [nftables, flowspec]
      properties:
        nftables: {type: string, description: Input for `nft -f`.}
        flowspec: {type: string, description: The `flow` section of an ExaBGP neighbor.}
    Signature:
      description: What was added to the traffic since `baseline_epoch`. A packet matches if it matches any term.
      type: object
      required: [verdict, summary, terms, partial]
      properties:
        verdict: {type: string, enum: [attack, unproved, inseparable, ordinary, no_rise, inconclusive]}
        summary: {type: string}
        terms: {type: array, items: {$ref: "#/components/schemas/SignatureTerm"}}
        rise_share: {$ref: "#/components/schemas/Share"}
        collateral_share: {$ref: "#/components/schemas/Share"}
        baseline_epoch: {$ref: "#/components/schemas/Epoch"}
        partial: {type: boolean}
    SignatureTerm:
      type: object
      required: [vector, match]
      properties:
        vector: {type: string}
        match: {type: object, description: The permitted keys of each field., additionalProperties: {type: array, items: {type: string}}}
        ip_lengths: {type: array, description: The first and last IP length of each `packet_length`., items: {type: array, items: {type: integer}}}
        flooded_until: {$ref: "#/components/schemas/Time", description: The end of the last period in which the term of an `attack` matched a flood. It advances only for a rule with `announce`.}
    Share:
      description: What a signature matches of the rise, or of the earlier packets, from 0 to 1.
      type: object
      required: [estimate, lower, upper]
      properties:
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
    Evidence:
      description: The largest values of some fields in the traffic of an alert's key, in one epoch or a window that begins in it.
      type: object
      required: [epoch, tables]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        expected_count: {type: integer}
        covered_count: {type: integer}
        missing: {type: array, description: The first ten edges that are not covered., items: {$ref: "#/components/schemas/Gap"}}
        signature: {$ref: "#/components/schemas/Signature"}
        revision: {type: integer, description: How often the evidence has been renewed or replaced since it was first complete.}
        tables: {type: array, items: {$ref: "#/components/schemas/EvidenceTable"}}
    EvidenceTable:
      description: "`field` is a field's name, or `edge`. `error` says why the table has no rows."
      type: object
      required: [field, rows, partial]
      properties:
        field: {type: string}
        rows: {type: array, items: {$ref: "#/components/schemas/EvidenceRow"}}
        partial: {type: boolean}
        error: {type: string}
    EvidenceRow:
      description: Rates in the alert's unit.
      type: object
      required: [key, estimate, lower, upper]
      properties:
        key: {type: string}
        name: {type: string, description: The name of an autonomous system.}
        baseline: {type: number, description: The estimate in the baseline epoch.}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
    Evaluation:
      type: object
      required: [epoch]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        first_epoch: {$ref: "#/components/schemas/Epoch"}
        error: {type: string}
        skipped_epoch: {$ref: "#/components/schemas/Epoch", description: The last epoch that was reported too late to be evaluated. It is set for 10 minutes from `skipped_at`.}
        skipped_at: {$ref: "#/components/schemas/Time"}
        split_epoch: {$ref: "#/components/schemas/Epoch", description: The last late epoch in which a /24 or /48 that spans several systems or countries may have hidden an alert. It is set for 10 minutes from `split_at`.}
        split_at: {$ref: "#/components/schemas/Time"}
    Alert:
      description: An alert without `resolved_at` is firing. It has either `above` and `clear_below`, or `below` and `clear_above`.
      type: object
      required: [direction, rule, key, labels, since, epoch, unit, estimate, lower, upper, partial]
      properties:
        time_basis: {$ref: "#/components/schemas/TimeBasis"}
        max_delay: {$ref: "#/components/schemas/MaxDelay"}
        layer: {type: string, description: Absent for the default layer.}
        group: {type: string, description: "The region or the label's value, if the rule has `by`."}
        baseline: {$ref: "#/components/schemas/AlertBaseline"}
        key_name: {type: string, description: The name of the key's autonomous system.}
        rule: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        key: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        since: {$ref: "#/components/schemas/Time"}
        resolved_at: {$ref: "#/components/schemas/Time"}
        resolution: {type: string, enum: [cleared, rule_changed, scope_removed, key_removed, displaced, notified, unrecorded]}
        rate_unknown: {type: boolean, description: "No edge was covered, so `estimate`, `lower` and `upper` say nothing."}
        window_start: {$ref: "#/components/schemas/Time", description: "Set while the rates are provisional: they count only the time up to `window_end`, on the edges where the key has risen."}
        window_end: {$ref: "#/components/schemas/Time"}
        window_edges: {type: array, items: {type: string}, description: "Up to 32 of those edges, the largest first."}
        rise_epoch: {$ref: "#/components/schemas/Epoch", description: The last epoch in which a window was found over the threshold. Only a later one can clear the alert.}
        filters: {type: object, additionalProperties: {type: string}, description: "Those of the rule, without the interfaces that have had no traffic."}
        fired_epoch: {$ref: "#/components/schemas/Epoch", description: The epoch whose count or window fired the alert.}
        noticed_at: {$ref: "#/components/schemas/Time", description: "Set in a late alert: when its epoch was evaluated, and then when it was first delivered."}
        minute_mean: {type: boolean, description: Set in a late alert whose rates are the means of the minute that begins with `epoch`.}
        region: {type: string}
        edge: {type: string}
        loss_edges: {type: array, description: "Set in an alert about lost packets: the edges that have lost the most.", items: {type: string}}
        missing_rates:
          description: For each missing edge that carried the key, its last rate.
          type: object
          additionalProperties: {type: number}
        id: {type: string, description: Identifies the firing.}
        evidence: {$ref: "#/components/schemas/Evidence"}
        uncounted: {type: number, description: The part of `upper` that stands for lost or ambiguous packets.}
        split_loss: {type: number, description: The part of `upper` from source prefixes that mostly belong to another system or country.}
        split_excess: {type: number, description: The part of `estimate` from source prefixes that another system or country shares. `lower` leaves it out.}
        epoch: {$ref: "#/components/schemas/Epoch"}
        unit: {$ref: "#/components/schemas/Unit"}
        above: {type: number}
        clear_below: {type: number}
        below: {type: number}
        clear_above: {type: number}
        estimate: {type: number}
        lower: {type: number}
        upper: {type: number}
        partial: {type: boolean}
