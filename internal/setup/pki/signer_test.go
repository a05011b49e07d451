package pki

import (
	"bytes"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestStatementVerifiesOnlyUnchangedAndUnderItsAuthority(t *testing.T) {
	newSigners := func(names ...string) (signers []Signer) {
		authority, err := NewAuthority()
		testkit.RequireNoError(t, err)
		for _, name := range names {
			identity, err := IssueCoordinator(authority, name)
			testkit.RequireNoError(t, err)
			config, err := NewPeerConfig(authority.Certificate, identity)
			testkit.RequireNoError(t, err)
			signers = append(signers, NewSigner(config))
		}
		return signers
	}
	signers, foreign := newSigners("a", "b"), newSigners("a")[0]
	const expected = "edge <1>"
	signed, err := signers[0].SignStatement(expected)
	testkit.RequireNoError(t, err)
	var actual string
	if err := signers[1].VerifyStatement(signed, &actual); err != nil || actual != expected {
		t.Errorf("another coordinator reads %q, %v, expected %q", actual, err, expected)
	}
	if foreign.VerifyStatement(signed, &actual) == nil {
		t.Error("a coordinator of another authority accepts the statement")
	}
	for _, encoded := range [][]byte{nil, []byte("{}"), bytes.Replace(signed, []byte("edge "), []byte("edge 2"), 1)} {
		if signers[1].VerifyStatement(encoded, &actual) == nil {
			t.Errorf("VerifyStatement accepts %q", encoded)
		}
	}
}
