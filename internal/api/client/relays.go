package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// RelayCredentialPath returns the path at which AddRelays writes a relay's credential. It differs from that of an edge with the same name.
func RelayCredentialPath(directory, relay string) string {
	return filepath.Join(directory, relay+".relay")
}

// AddRelays generates a token for each relay, adds them all or none, and writes their credentials into directory. It overwrites no file.
func (c *Client) AddRelays(ctx context.Context, relays []api.Relay, directory string) (err error) {
	if err := configfile.CreateDirectory(directory); err != nil {
		return err
	}
	var requests []api.NewRelay
	var tokens []string
	defer func() {
		for index := 0; err != nil && index < len(requests); index++ {
			err = errors.Join(err, os.Remove(RelayCredentialPath(directory, requests[index].Name)))
		}
	}()
	for _, relay := range relays {
		token := pki.NewToken()
		request := api.NewRelay{Relay: relay, TokenHash: pki.HashToken(token), PublicKey: relaylink.DerivePublicKey(token)}
		if err := request.Validate(); err != nil {
			return err
		}
		path := RelayCredentialPath(directory, relay.Name)
		reserved, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("refusing to overwrite %s with a new credential", path)
		} else if err != nil {
			return err
		}
		_ = reserved.Close() // The file is empty.
		requests, tokens = append(requests, request), append(tokens, token)
	}
	added, err := sendJSON[[]api.AddedRelay](ctx, c, http.MethodPost, "/relays", requests)
	if err == nil && len(added) != len(requests) {
		err = fmt.Errorf("the coordinator has returned %d relays, expected %d", len(added), len(requests))
	}
	for index := 0; err == nil && index < len(added); index++ {
		relay := relays[index]
		err = credential.Relay{
			Relay: relay.Name, Region: relay.Region, Address: relay.Address, Token: tokens[index],
			Coordinators: added[index].Coordinators, Authority: added[index].Authority,
		}.Save(RelayCredentialPath(directory, relay.Name))
	}
	return err
}

// RemoveRelays revokes the credentials of the named relays. Their edges move to the next relay, or dial the coordinators.
func (c *Client) RemoveRelays(ctx context.Context, names []string) error {
	return c.sendNames(ctx, "/relays/remove", names)
}
