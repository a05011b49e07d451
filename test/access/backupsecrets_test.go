package access_test

import (
	"bytes"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// This test shows an open bug, and fails once a backup no longer has the password as plain text.
func TestKnownBugBackupHasThePasswordOfAnAlertmanager(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const password = "password-of-alertmanager"
		c := testcluster.Start(t, testcluster.Options{})
		_, err := c.Admin().SetAlerts(t.Context(), alert.Config{Alertmanagers: []string{"http://user:" + password + "@127.0.0.1:9093"}})
		testkit.RequireNoError(t, err)
		backup, err := c.Shards[0][0].TakeBackup()
		testkit.RequireNoError(t, err)
		if !bytes.Contains(backup.Data, []byte(password)) {
			t.Error("the backup lacks the password; if it is now encrypted, remove the known issue")
		}
	})
}
