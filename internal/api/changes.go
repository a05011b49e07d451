package api

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// EdgeUpdate asks to change an enrolled edge in place. A zero field retains its value.
type EdgeUpdate struct {
	Name           string               `json:"name"`
	Region         string               `json:"region,omitempty"`
	PeakPacketRate float64              `json:"peak_packet_rate,omitempty"`
	Directions     traffic.DirectionSet `json:"directions,omitzero"`
	// TokenHash is pki.HashToken of a new token, which revokes the previous one at once.
	TokenHash []byte `json:"token_hash,omitempty"`
}

// DateCorrection is an operator's statement of when the traffic of edges began or ended. Exactly one time is set.
type DateCorrection struct {
	Names []string  `json:"names"`
	Since time.Time `json:"since,omitzero"`
	// AsOf also removes the edges.
	AsOf time.Time `json:"as_of,omitzero"`
	// AgeOrigin is set if the time was given as an age. It is the reading of this machine's clock from which that counts back.
	AgeOrigin time.Time `json:"age_origin,omitzero"`
}

// ContractOptions modifies a change of the contract.
type ContractOptions struct {
	IsDryRun bool
	// BaseDigest, if set, is ComputeDigest of the response in which the caller read the
	// contract. The change is errortype.ErrConflict if the contract has changed since.
	BaseDigest string
}

// ComputeDigest returns the SHA-256 digest of a response body, in hexadecimal.
func ComputeDigest(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

// CustomerMapOptions modifies an upload of a customer map.
type CustomerMapOptions struct {
	IsDryRun bool
	// IsConfirmed accepts a map that has a ConfirmationReason.
	IsConfirmed bool
	// Since, unless zero, is the time from which the map had applied before a recovery lost it.
	Since time.Time
	// IgnoredColumns has the headers of the columns that carry no rule. Any other unknown column is refused.
	// Headers match without their punctuation, and must be given without commas.
	IgnoredColumns []string
}

// MaxListedCustomerCount limits each list of a CustomerMapChange.
const MaxListedCustomerCount = 1000

// CustomerMapChange compares an uploaded customer map with the previous one. FirstEpoch is 0 in a dry run.
type CustomerMapChange struct {
	CustomerMap
	AddedPrefixCount   int `json:"added_prefix_count"`
	RemovedPrefixCount int `json:"removed_prefix_count"`
	// MovedPrefixCount counts the prefixes that change their customer.
	MovedPrefixCount   int `json:"moved_prefix_count"`
	AddedCustomerCount int `json:"added_customer_count"`
	// DroppedCustomerCount counts the customers that lose their last prefix.
	DroppedCustomerCount int      `json:"dropped_customer_count"`
	AddedCustomers       []string `json:"added_customers"`
	DroppedCustomers     []string `json:"dropped_customers"`
	// ConfirmationReason is set in a dry run if the map would be refused without confirmation.
	ConfirmationReason string `json:"confirmation_reason,omitempty"`
}
