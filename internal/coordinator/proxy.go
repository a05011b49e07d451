package coordinator

import (
	"errors"
	"slices"
	"strings"
)

// ProxyConfig describes an authenticating proxy, whose users then need no token. The zero value trusts none.
type ProxyConfig struct {
	// SecretFile has the passwords with which the proxy proves itself, one in each line.
	SecretFile string `yaml:"secret_file,omitempty"`
	// AdminGroups and ReadGroups give their members that role. The group "*" has every user.
	AdminGroups []string `yaml:"admin_groups,omitempty"`
	ReadGroups  []string `yaml:"read_groups,omitempty"`
}

func (c ProxyConfig) validate() error {
	groups := slices.Concat(c.AdminGroups, c.ReadGroups)
	switch {
	case (c.SecretFile == "") != (len(groups) == 0):
		return errors.New("authenticating_proxy needs secret_file, and admin_groups or read_groups")
	case slices.Contains(groups, ""):
		return errors.New("authenticating_proxy has a group with an empty name")
	case slices.ContainsFunc(groups, func(group string) bool { return strings.Contains(group, ",") }):
		return errors.New("authenticating_proxy has a group with a comma, which separates the groups in the proxy's header; have the proxy send a name without one")
	}
	return nil
}
