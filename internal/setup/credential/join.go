package credential

import (
	"errors"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// JoinToken is the file with which a host enrolls itself. Token is secret.
type JoinToken struct {
	Token string `yaml:"join_token"`
	// Coordinators and Authority are as in Credential.
	Coordinators []string `yaml:"coordinators"`
	Authority    string   `yaml:"authority"`
	// ClusterID is a result of ComputeClusterID, or empty in the token of an earlier release. The file has it in a comment.
	ClusterID string `yaml:"-"`
}

// LoadJoinToken reads and validates the file at path.
func LoadJoinToken(path string) (token JoinToken, err error) {
	err = configfile.Load(path, &token)
	token.ClusterID = readComment(path, clusterIDPrefix)
	return token, err
}

// Save writes the token to path, readable only by its owner.
func (t JoinToken) Save(path string) error {
	return saveWithComments(path, t, clusterIDPrefix+t.ClusterID)
}

// Validate names the first field that is missing or malformed.
func (t JoinToken) Validate() error {
	if t.Token == "" || t.Authority == "" || len(t.Coordinators) == 0 {
		return errors.New("a join token needs join_token, authority and coordinators; create one with `sketchmon fleet token create`")
	}
	return Credential{EdgeID: 1, Token: t.Token, Coordinators: t.Coordinators, Authority: t.Authority}.Validate()
}
