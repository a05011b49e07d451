// Package coordinator runs one coordinator process: it ingests summaries into a
// replicated store, plans sampling rates, and answers queries.
package coordinator
