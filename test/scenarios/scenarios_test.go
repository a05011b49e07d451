// Package scenarios runs the failure scenarios in testdata. The package script describes their format.
package scenarios

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster/script"
)

func TestScenarios(t *testing.T) { script.RunFiles(t, "testdata", nil) }
