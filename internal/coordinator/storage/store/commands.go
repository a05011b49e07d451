package store

// The first byte of each command. Raft logs store these values, so a released one is never reused.
const (
	commandSummaries        = 1
	commandChanges          = 2
	commandCustomerMapChunk = 3
	commandCutoff           = 4
	commandBlob             = 5
	commandHistory          = 6
	commandCopiedChanges    = 7
	commandRecoveryEnd      = 8

	// These need feature version 2.
	commandFeatureVersion = 9
	commandPendingJoin    = 20
	commandFirings        = 60

	// This needs feature version 3.
	commandRollback = 31

	// These need feature version 4.
	commandSeal             = 10
	commandGuard            = 11
	commandRetirement       = 12
	commandPendingAmendment = 21
	commandRows             = 70

	// These need feature version 5.
	commandStagedChanges = 13
	commandStagedChunk   = 14
)
