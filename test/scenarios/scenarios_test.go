// Package scenarios runs the failure scenarios in testdata. The package script describes their format.
package scenarios

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/testcluster/script"
)

func TestScenarios(t *testing.T) {
	var held heldRequest
	script.RunFiles(t, "testdata", map[string]script.Command{
		"alter-frames":         alterFrames,
		"compact-catalog":      compactCatalog,
		"impersonate":          impersonateEdge,
		"hold-confirmation":    held.holdConfirmation,
		"release-confirmation": held.release,
	})
}

// heldRequest is a POST that the network delays for longer than its client waits.
type heldRequest struct{ data []byte }

type holdingConnection struct {
	net.Conn
	held *heldRequest
}

func (c holdingConnection) Write(data []byte) (int, error) {
	if bytes.HasPrefix(data, []byte(http.MethodPost)) {
		c.held.data = bytes.Clone(data)
		return 0, errors.New("the request is held")
	}
	return c.Conn.Write(data)
}

func (h *heldRequest) holdConfirmation(s *script.Scenario, _ *script.Line) (string, error) {
	config := s.Admin().Config()
	dial := config.Dial
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		return holdingConnection{connection, h}, err
	}
	operator, err := client.New(config)
	if err != nil {
		return "", err
	}
	defer operator.Close()
	if _, err = operator.ConfirmRosterWithOptions(s.T.Context(), api.ConfirmationOptions{IgnoresUnknown: true}); h.data == nil {
		return "", err
	}
	return "", nil
}

// release delivers the request, and prints the status of its reply.
func (h *heldRequest) release(s *script.Scenario, _ *script.Line) (string, error) {
	connection, err := s.Admin().Config().Dial(s.T.Context(), "tcp", s.Shards[0][0].Config.API.Address())
	if err != nil {
		return "", err
	}
	defer connection.Close()
	if _, err := connection.Write(h.data); err != nil {
		return "", err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return "", err
	}
	return response.Status, response.Body.Close()
}
