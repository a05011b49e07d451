package errortype

import (
	"errors"
	"io"
	"net/http"
	"testing"
)

func TestErrorfMatchesSentinelAndCauseWithoutSentinelText(t *testing.T) {
	err := Errorf(ErrNotLeader, "call shard %d: %w", 2, io.EOF)
	if expected := "call shard 2: EOF"; err.Error() != expected {
		t.Errorf("the text is %q, expected %q", err, expected)
	}
	for target, expected := range map[error]bool{ErrNotLeader: true, ErrUnavailable: true, io.EOF: true, ErrNoQuorum: false} {
		if actual := errors.Is(err, target); actual != expected {
			t.Errorf("errors.Is(err, %q) = %t, expected %t", target, actual, expected)
		}
	}
	if problem := ConvertError(err); problem.Status != http.StatusServiceUnavailable || !errors.Is(problem, ErrNotLeader) {
		t.Errorf("ConvertError() = %#v, expected status 503 and the type of ErrNotLeader", problem)
	}
}
