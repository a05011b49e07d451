package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

const printSlackVariable = "SKETCHMON_TEST_PRINT_TIMER_SLACK"

// init follows that of timerslack_linux.go. It prints each thread's slack, or why that cannot be read.
func init() {
	if os.Getenv(printSlackVariable) == "" {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if err != nil {
			fmt.Println(err)
		}
		fmt.Print(string(slack))
	}
	os.Exit(0)
}

func TestOnlyACoordinatorGivesAllThreadsTimerSlack(t *testing.T) {
	if hasTimerSlack() {
		t.Skip("this process has inherited the slack")
	}
	for subcommand, expectsSlack := range map[string]bool{"coordinator": true, "edge": false} {
		command := exec.CommandContext(t.Context(), os.Args[0], subcommand)
		command.Env = append(os.Environ(), printSlackVariable+"=1")
		output, err := command.Output()
		if strings.Contains(string(output), "not permitted") {
			t.Skip("reading another thread's slack needs CAP_SYS_NICE")
		}
		slacks := strings.Fields(string(output))
		if err != nil || len(slacks) < 2 {
			t.Fatalf("%s has printed %q with the error %v, expected a number for each thread", subcommand, output, err)
		}
		for _, actual := range slacks {
			if (actual == fmt.Sprint(coordinatorTimerSlack.Nanoseconds())) != expectsSlack {
				t.Errorf("the threads of %s have the slacks %v", subcommand, slacks)
			}
		}
	}
}
