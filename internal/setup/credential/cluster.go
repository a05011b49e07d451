package credential

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"os"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// The files of credentials and join tokens have their newer fields in comments, since earlier releases refuse an unknown key.
const (
	firstEpochPrefix = "# first_epoch: "
	clusterIDPrefix  = "# cluster_id: "
)

// ComputeClusterID returns the ID of the cluster that has drawn hashSecret at its creation. It does not reveal that secret.
func ComputeClusterID(hashSecret uint64) string {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, hashSecret))
	return hex.EncodeToString(digest[:8])
}

// saveWithComments is configfile.Save with a first line for each comment that has a value after its prefix.
func saveWithComments(path string, value any, comments ...string) error {
	var document yaml.Node
	if err := document.Encode(value); err != nil {
		return err
	}
	for _, comment := range comments {
		if !strings.HasSuffix(comment, " ") {
			document.HeadComment = strings.TrimSpace(document.HeadComment + "\n" + comment)
		}
	}
	return configfile.Save(path, &document)
}

// readComment returns the rest of the line with prefix in the file at path, or "".
func readComment(path, prefix string) string {
	data, _ := os.ReadFile(path) // The caller has loaded the file, and reports its error.
	for line := range strings.Lines(string(data)) {
		if value, isFound := strings.CutPrefix(line, prefix); isFound {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
