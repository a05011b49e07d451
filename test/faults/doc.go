// Package faults runs clusters of real processes under load, injects faults, records what
// edges and API clients send and receive, and checks that record against each promise in
// docs/guarantees.md. All of its code is in test files.
package faults
