package ingestpb

// WrongLayerPrefix starts the detail of an OUTCOME_INVALID for a summary that does not fit the edge's layer. The shard
// has then stored the epoch as missing, so the edge may send the same counts under another enrollment.
const WrongLayerPrefix = "wrong_layer: "
