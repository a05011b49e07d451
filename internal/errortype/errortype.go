// Package errortype defines the errors that keep their identity from one process to another, in a
// call between coordinators or a response of the API, and the form in which they travel.
package errortype

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/rivermark/sketchmon/internal/stats/query"
)

// ErrConflict indicates a change that contradicts the cluster's state.
var ErrConflict = errors.New("conflict")

// The causes of query.ErrUnavailable besides query.ErrNoQuorum.
var (
	// ErrPeerUnreachable indicates that a call between coordinators got no reply.
	ErrPeerUnreachable = newUnavailableError("no reply from the coordinator")
	// ErrNotLeader indicates a call that only a shard's leader serves, and that reached none.
	ErrNotLeader = newUnavailableError("not the leader")
	// ErrNotReady indicates a replica that has not yet merged an epoch or copied the catalog.
	ErrNotReady = newUnavailableError("not ready")
	// ErrShardUnconfirmed indicates a change that needs every shard, of which one has not copied the catalog. Any coordinator would repeat it.
	ErrShardUnconfirmed = newUnavailableError("a shard has not confirmed the catalog")
	// ErrSuperseded indicates a call from a generation of a shard that an activation has replaced.
	ErrSuperseded = newUnavailableError("superseded")
	// ErrVersionMismatch indicates coordinators whose peer protocols differ.
	ErrVersionMismatch = newUnavailableError("peer protocol mismatch")
)

func newUnavailableError(text string) error { return fmt.Errorf("%s%.0w", text, query.ErrUnavailable) }

// Problem is an RFC 9457 problem document.
type Problem struct {
	// Type names one of problemTypes, or is "about:blank" if Status says everything.
	Type string `json:"type"`
	// Title is the text of Status.
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

// ProblemContentType is the media type of a Problem.
const ProblemContentType = "application/problem+json"

const (
	problemTypePrefix = "urn:sketchmon:problem:"
	blankProblemType  = "about:blank"
)

// problemTypes lists the errors that keep their identity in a response, and in a call between
// coordinators. An error precedes the one that it wraps.
var problemTypes = []struct {
	sentinel error
	status   int
	uri      string
}{
	{query.ErrPullLimited, http.StatusTooManyRequests, problemTypePrefix + "pull_limited"},
	{ErrShardUnconfirmed, http.StatusServiceUnavailable, problemTypePrefix + "shard_unconfirmed"},
	{query.ErrNoQuorum, http.StatusServiceUnavailable, problemTypePrefix + "no_quorum"},
	{ErrPeerUnreachable, http.StatusServiceUnavailable, problemTypePrefix + "peer_unreachable"},
	{ErrNotLeader, http.StatusServiceUnavailable, problemTypePrefix + "not_leader"},
	{ErrNotReady, http.StatusServiceUnavailable, problemTypePrefix + "not_ready"},
	{ErrSuperseded, http.StatusServiceUnavailable, problemTypePrefix + "superseded"},
	{ErrVersionMismatch, http.StatusServiceUnavailable, problemTypePrefix + "version_mismatch"},
	{query.ErrDatabaseMismatch, http.StatusServiceUnavailable, problemTypePrefix + "database_mismatch"},
	{query.ErrUnavailable, http.StatusServiceUnavailable, blankProblemType},
	{query.ErrInvalidKey, http.StatusBadRequest, problemTypePrefix + "invalid_key"},
	{query.ErrBadRequest, http.StatusBadRequest, blankProblemType},
	{query.ErrNotFound, http.StatusNotFound, blankProblemType},
	{ErrConflict, http.StatusConflict, blankProblemType},
	{errors.ErrUnsupported, http.StatusNotImplemented, blankProblemType},
}

// NewProblem returns a problem that its status and detail describe fully.
func NewProblem(status int, format string, arguments ...any) *Problem {
	return &Problem{Type: blankProblemType, Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, arguments...)}
}

func (p *Problem) Error() string { return p.Detail }

// Unwrap returns the sentinel error of p's type, or else of its status, so that a client can
// branch as a server does. It returns nil if there is none.
func (p *Problem) Unwrap() error {
	for _, entry := range problemTypes {
		if entry.status == p.Status && (entry.uri == p.Type || entry.uri == blankProblemType) {
			return entry.sentinel
		}
	}
	return nil
}

// ConvertError returns the problem document that reports err.
func ConvertError(err error) *Problem {
	for _, entry := range problemTypes {
		if errors.Is(err, entry.sentinel) {
			problem := NewProblem(entry.status, "%v", err)
			problem.Type = entry.uri
			return problem
		}
	}
	if problem, ok := errors.AsType[*Problem](err); ok {
		return NewProblem(problem.Status, "%v", err)
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return NewProblem(http.StatusServiceUnavailable, "the cluster did not answer in time: %v", err)
	}
	return NewProblem(http.StatusInternalServerError, "%v", err)
}
