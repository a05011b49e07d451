package ebpf

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestObjectMatchesSource(t *testing.T) {
	testkit.FindProgram(t, "clang-14")
	testkit.FindProgram(t, "llvm-strip-14")
	directory := t.TempDir()
	objectPath := filepath.Join(directory, "bpf", "sampler.o")
	if err := os.CopyFS(directory, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	// An empty file cannot pass for the compiler's output.
	if err := os.Truncate(objectPath, 0); err != nil {
		t.Fatal(err)
	}
	generator := exec.Command("go", "generate", "object_linux.go")
	generator.Dir = directory
	if output, err := generator.CombinedOutput(); err != nil {
		t.Fatalf("go generate: %v: %s", err, output)
	}
	if built, err := os.ReadFile(objectPath); err != nil || !bytes.Equal(built, samplerObject) {
		t.Errorf("bpf/sampler.o differs from a build of bpf/sampler.c (%v); run go generate ./internal/edge/input/ebpf", err)
	}
}

// Without CAP_PERFMON, older verifiers refuse a narrow store to a stack slot that holds a spilled scalar.
func TestObjectStoresOnlyWholeStackSlots(t *testing.T) {
	spec, err := parseObject(minRingBytes)
	testkit.RequireNoError(t, err)
	for name, program := range spec.Programs {
		for _, instruction := range program.Instructions {
			if instruction.OpCode.Class().IsStore() && instruction.Dst == asm.RFP && instruction.OpCode.Size() != asm.DWord {
				t.Errorf("%s has the store %v, expected only 64-bit stores to the stack", name, instruction)
			}
		}
	}
}

// This needs no TCX, so it also checks the verifiers that precede the oldest supported kernel's.
func TestProgramsPassTheVerifier(t *testing.T) {
	inputtest.RequireNamespace(t)
	sampler, err := loadProgram(minRingBytes, nil)
	testkit.RequireNoError(t, err)
	defer sampler.close()
	counter, err := sampler.loadDropCounter(ebpf.AttachXDP, 0)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, counter.Close())
}
