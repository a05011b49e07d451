package display

import (
	"time"

	"github.com/rivermark/sketchmon/internal/api"
)

// NewJoinTokens lists join tokens, with their state at now.
func NewJoinTokens(tokens []api.JoinToken, now time.Time) *Document {
	d := &Document{value: tokens}
	d.addLine("Join tokens: %s", formatCount(len(tokens)))
	d.addRecord("name", "region", "join_count", "max_join_count", "expires_at", "state", "labels")
	var rows [][]string
	for _, token := range tokens {
		state := "usable"
		switch {
		case token.IsLeaked:
			state = "leaked"
		case token.IsRevoked:
			state = "revoked"
		case !now.Before(token.ExpiresAt):
			state = "expired"
		case token.JoinCount >= token.MaxJoinCount:
			state = "exhausted"
		}
		expiry := token.ExpiresAt.UTC().Format(time.RFC3339)
		d.addRecord(token.Name, token.Region, token.JoinCount, token.MaxJoinCount, expiry, state, token.Labels.String())
		rows = append(rows, []string{token.Name, token.Region, formatCount(token.JoinCount), formatCount(token.MaxJoinCount), expiry, state, token.Labels.String()})
	}
	d.addTable([]string{"NAME", "REGION", ">JOINS", ">LIMIT", "EXPIRES", "STATE", "LABELS"}, rows)
	return d
}
