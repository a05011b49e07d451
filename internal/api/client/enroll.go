package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Enroll adds edges to the roster and writes each one's credential file in directory. It sets
// their TokenHash and ID itself, and an edge keeps a token that is already in directory. Repeating
// a complete call changes nothing. While the roster is unconfirmed, a credential file whose
// enrollment the recovery lost becomes valid again.
func (c *Client) Enroll(ctx context.Context, edges []api.NewEdge, directory string) ([]api.Enrollment, error) {
	edges = slices.Clone(edges)
	names := make([]string, len(edges))
	for index, edge := range edges {
		if err := edge.Validate(); err != nil {
			return nil, err
		}
		names[index] = edge.Name
	}
	isUnconfirmed := sync.OnceValues(func() (bool, error) {
		status, err := c.Status(ctx)
		return status.UnconfirmedEpoch != nil, err
	})
	enrollments, err := c.issueCredentials(ctx, names, directory, issuer{
		chooseToken: func(index int, existing credential.Credential, enrolledID traffic.EdgeID) (string, error) {
			if existing.EdgeID != enrolledID {
				if mayBeLost, err := isUnconfirmed(); !mayBeLost || enrolledID != 0 {
					return "", cmp.Or(err, newForeignCredentialError(directory, names[index]))
				}
				edges[index].ID, edges[index].FirstEpoch = existing.EdgeID, existing.FirstEpoch
			}
			return existing.Token, nil
		},
		send: func(offset int, hashes [][]byte) ([]api.Enrollment, error) {
			batch := edges[offset:][:len(hashes)]
			for index := range batch {
				batch[index].TokenHash = hashes[index]
			}
			return sendJSON[[]api.Enrollment](ctx, c, http.MethodPost, "/edges", batch)
		},
	})
	if err != nil {
		return nil, err
	}
	var sets []api.LabelSet
	for _, edge := range edges {
		target := catalog.LabelTarget{Edge: edge.Name}
		// A file can have more columns than one set can have labels. The sets of a target apply in their order.
		for names := range slices.Chunk(edge.RemovedLabels, traffic.MaxLabelCount) {
			removals := traffic.Labels{}
			for _, name := range names {
				removals[name] = edge.Labels[name]
			}
			sets = append(sets, api.LabelSet{LabelTarget: target, Labels: removals})
		}
		if len(edge.Labels) > 0 {
			sets = append(sets, api.LabelSet{LabelTarget: target, Labels: edge.Labels})
		}
	}
	if _, err := c.SetLabels(ctx, sets); err != nil {
		return nil, fmt.Errorf("every edge is enrolled, but their labels are not set; repeat the command: %w", err)
	}
	return enrollments, checkRetainedSettings(edges, enrollments)
}

// RotateCredentials gives each named edge a new token, revokes its previous one, and writes
// its credential file in directory. The edge retains its ID, and so its spooled summaries.
func (c *Client) RotateCredentials(ctx context.Context, names []string, directory string) ([]api.Enrollment, error) {
	for _, name := range names {
		if err := (api.EdgeUpdate{Name: name}).Validate(); err != nil {
			return nil, err
		}
	}
	return c.issueCredentials(ctx, names, directory, issuer{
		isRotation: true,
		chooseToken: func(index int, existing credential.Credential, enrolledID traffic.EdgeID) (string, error) {
			if existing.EdgeID != enrolledID {
				return "", newForeignCredentialError(directory, names[index])
			}
			return "", nil
		},
		send: func(offset int, hashes [][]byte) ([]api.Enrollment, error) {
			updates := make([]api.EdgeUpdate, len(hashes))
			for index, hash := range hashes {
				updates[index] = api.EdgeUpdate{Name: names[offset+index], TokenHash: hash}
			}
			return c.UpdateEdges(ctx, updates)
		},
	})
}

func newForeignCredentialError(directory, name string) error {
	return fmt.Errorf("%s is revoked or belongs to another cluster; if the edge is retired, leave it out of the command or its file, and otherwise delete the credential to issue a new one", CredentialPath(directory, name))
}

// checkRetainedSettings reports an edge that was enrolled earlier with another rate or other directions, which it keeps.
func checkRetainedSettings(edges []api.NewEdge, enrollments []api.Enrollment) error {
	for index, edge := range edges {
		enrolled := cmp.Or(enrollments[index].PeakPacketRate, traffic.DefaultPeakPacketRate)
		if requested := cmp.Or(edge.PeakPacketRate, traffic.DefaultPeakPacketRate); requested != enrolled {
			return fmt.Errorf("every edge is enrolled, but %q keeps its earlier peak_packet_rate of %g; to make it %g, run `sketchmon fleet update`",
				edge.Name, enrolled, requested)
		}
		directions := cmp.Or(enrollments[index].Directions, traffic.BothDirections)
		if requested := cmp.Or(edge.Directions, traffic.BothDirections); requested != directions {
			return fmt.Errorf("every edge is enrolled, but %q keeps its earlier directions, %s; to make them %s, run `sketchmon fleet update`",
				edge.Name, directions, requested)
		}
	}
	return nil
}
