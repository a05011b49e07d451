// Package errortype defines the errors that keep their identity from one process to another, in a
// call between coordinators or a response of the API, and the form in which they travel.
package errortype

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// The classes of error that a client can act on.
var (
	// ErrBadRequest indicates invalid input (HTTP 400).
	ErrBadRequest = errors.New("bad request")
	// ErrInvalidKey indicates text that is no key of the requested dimension. It wraps ErrBadRequest.
	ErrInvalidKey = fmt.Errorf("%w", ErrBadRequest)
	// ErrNotFound indicates something that does not exist, or no longer does (HTTP 404).
	ErrNotFound = errors.New("not found")
	// ErrConflict indicates a change that contradicts the cluster's state (HTTP 409).
	ErrConflict = errors.New("conflict")
	// ErrUnavailable indicates that another coordinator, or a later call, may succeed (HTTP 503).
	ErrUnavailable = errors.New("unavailable")
	// ErrPanicked indicates a bug that has ended a read. Any coordinator would repeat it, so no other is asked (HTTP 500).
	ErrPanicked = errors.New("a bug in sketchmon has ended this read; the coordinator's log has the stack of the panic")
)

// The causes of ErrUnavailable. Each wraps it.
var (
	// ErrNoQuorum indicates a coordinator that is in contact with no majority of its shard.
	ErrNoQuorum = Errorf(ErrUnavailable, "no quorum")
	// ErrDatabaseMismatch indicates coordinators whose databases of a derived field differ.
	ErrDatabaseMismatch = Errorf(ErrUnavailable, "database mismatch")
	// ErrPullLimited indicates a pull that a coordinator refuses, to keep the edges within their limits (HTTP 429).
	ErrPullLimited = Errorf(ErrUnavailable, "too many pulls")
	// ErrPeerUnreachable indicates that a call between coordinators got no reply.
	ErrPeerUnreachable = Errorf(ErrUnavailable, "no reply from the coordinator")
	// ErrCallerIsCopy indicates a read of another shard that a restored copy does not attempt. It wraps ErrPeerUnreachable, and travels as that.
	ErrCallerIsCopy = Errorf(ErrPeerUnreachable, "the caller is a restored copy")
	// ErrNotLeader indicates a call that only a shard's leader serves, and that reached none.
	ErrNotLeader = Errorf(ErrUnavailable, "not the leader")
	// ErrNotReady indicates a replica that has not yet merged an epoch or copied the catalog.
	ErrNotReady = Errorf(ErrUnavailable, "not ready")
	// ErrShardUnconfirmed indicates a change that needs every shard, of which one has not copied the catalog. Any coordinator would repeat it.
	ErrShardUnconfirmed = Errorf(ErrUnavailable, "a shard has not confirmed the catalog")
	// ErrSuperseded indicates a call from a generation of a shard that an activation has replaced.
	ErrSuperseded = Errorf(ErrUnavailable, "superseded")
	// ErrVersionMismatch indicates coordinators whose peer protocols differ.
	ErrVersionMismatch = Errorf(ErrUnavailable, "peer protocol mismatch")
)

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
	{ErrPanicked, http.StatusInternalServerError, problemTypePrefix + "panicked"},
	{ErrPullLimited, http.StatusTooManyRequests, problemTypePrefix + "pull_limited"},
	{ErrShardUnconfirmed, http.StatusServiceUnavailable, problemTypePrefix + "shard_unconfirmed"},
	{ErrNoQuorum, http.StatusServiceUnavailable, problemTypePrefix + "no_quorum"},
	{ErrPeerUnreachable, http.StatusServiceUnavailable, problemTypePrefix + "peer_unreachable"},
	{ErrNotLeader, http.StatusServiceUnavailable, problemTypePrefix + "not_leader"},
	{ErrNotReady, http.StatusServiceUnavailable, problemTypePrefix + "not_ready"},
	{ErrSuperseded, http.StatusServiceUnavailable, problemTypePrefix + "superseded"},
	{ErrVersionMismatch, http.StatusServiceUnavailable, problemTypePrefix + "version_mismatch"},
	{ErrDatabaseMismatch, http.StatusServiceUnavailable, problemTypePrefix + "database_mismatch"},
	{ErrUnavailable, http.StatusServiceUnavailable, blankProblemType},
	{ErrInvalidKey, http.StatusBadRequest, problemTypePrefix + "invalid_key"},
	{ErrBadRequest, http.StatusBadRequest, blankProblemType},
	{ErrNotFound, http.StatusNotFound, blankProblemType},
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
