package coordinator

import "testing"

func TestProxyGroupThatCannotMatchIsRefused(t *testing.T) {
	if (ProxyConfig{SecretFile: "secret", ReadGroups: []string{"cn=network,dc=example"}}).validate() == nil {
		t.Error("a group with a comma is accepted, although the header is split at commas")
	}
}
