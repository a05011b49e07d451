package main

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// The exit codes besides 0 and 1.
const (
	exitPartial     = 3
	exitUnavailable = 4
)

const exitCodeHelp = "\n\nThe exit code is 0 for a complete answer, 3 for a partial one, 4 if the cluster\nis unreachable or has no quorum, and 1 for any other error."

var errPartial = errors.New("the answer is partial; its coverage states what is not counted")

func selectExitCode(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, errPartial):
		return exitPartial
	case errors.Is(err, client.ErrUnreachable), getProblem(err).Status == http.StatusServiceUnavailable:
		return exitUnavailable
	default:
		return 1
	}
}

// getProblem returns the coordinator's reply in err, or the zero value.
func getProblem(err error) errortype.Problem {
	if problem, ok := errors.AsType[*errortype.Problem](err); ok {
		return *problem
	}
	return errortype.Problem{}
}

// addAdvice says what to do about an error of the API client.
func addAdvice(err error) error {
	var advice string
	switch problem := getProblem(err); {
	case errors.Is(err, client.ErrUnreachable):
		advice = "Check that a coordinator or `sketchmon demo` runs there, or select a cluster with --config or --url"
	case errors.Is(err, errortype.ErrVersionMismatch):
		advice = "Restart all coordinators together with the same version of sketchmon"
	case errors.Is(err, query.ErrUnavailable):
		advice = "Run `sketchmon status` to see which coordinators are down"
	case problem.Status == http.StatusUnauthorized, problem.Status == http.StatusForbidden:
		advice = "Pass the client.yaml that init or demo wrote with --config, or a token with --token-file"
	case errors.Is(err, query.ErrInvalidKey):
		advice = "For a key of another dimension, name it, as in --dimension customer or --dimension dst_port"
	default:
		return err
	}
	return fmt.Errorf("%w\n%s", err, advice)
}
