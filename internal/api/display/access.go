package display

import (
	"cmp"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
)

// NewTokens lists the named tokens of the API.
func NewTokens(tokens []api.Token) *Document {
	d := &Document{value: tokens}
	d.addLine("Tokens: %s", formatCount(len(tokens)))
	d.addRecord("name", "role", "created_at", "expires_at", "state", "customer")
	var rows [][]string
	for _, token := range tokens {
		creation, expiry := token.CreatedAt.Format(time.RFC3339), ""
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt.Format(time.RFC3339)
		}
		d.addRecord(token.Name, string(token.Role), creation, expiry, string(token.State), token.Customer)
		rows = append(rows, []string{token.Name, string(token.Role), creation, cmp.Or(expiry, "never"), string(token.State), token.Customer})
	}
	d.addTable([]string{"NAME", "ROLE", "CREATED", "EXPIRES", "STATE", "CUSTOMER"}, rows)
	return d
}

// NewAuditLog lists entries of the audit log.
func NewAuditLog(entries []api.AuditEntry) *Document {
	d := &Document{value: entries}
	d.addRecord("version", "time", "actor", "description")
	var rows [][]string
	for _, entry := range entries {
		d.addRecord(entry.Version, entry.Time.Format(time.RFC3339Nano), entry.Actor, entry.Description)
		rows = append(rows, []string{entry.Time.Format(time.RFC3339), entry.Actor, entry.Description})
	}
	d.addTable([]string{"TIME", "ACTOR", "CHANGE"}, rows)
	return d
}
