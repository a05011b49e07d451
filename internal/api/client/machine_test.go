package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// startMembers serves two shards on machines. A member reports its entry of ownStates, and sees
// every other as a follower, as it does just after that one has stopped, unless ownStates has "MEMBER>OTHER". The client knows only one URL.
func startMembers(t *testing.T, machines string, ownStates map[string]string) *Client {
	shards := []api.ShardStatus{{Shard: 0}, {Shard: 1}}
	for number, suffix := range []string{"", ".1"} {
		for index, machine := range strings.Split(machines, "") {
			name := machine + suffix
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				own := shards[number]
				own.Coordinators = append([]api.CoordinatorStatus{}, own.Coordinators...)
				if state := ownStates[name]; state == "probing" {
					own.Coordinators[index].State = state
				}
				for other, member := range own.Coordinators {
					if ownStates[name+">"+member.Name] != "" {
						own.Coordinators[other].State = "unreachable"
					}
				}
				status := api.Status{Name: name, Ready: ownStates[name] == "", Shards: []api.ShardStatus{own, shards[1-number]}}
				w.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(w).Encode(status)
			}))
			t.Cleanup(server.Close)
			if ownStates[name] == "unreachable" {
				server.Close()
			}
			shards[number].Coordinators = append(shards[number].Coordinators, api.CoordinatorStatus{Name: name, State: "follower", APIURL: server.URL})
		}
	}
	created, err := New(Config{URLs: []string{shards[0].Coordinators[0].APIURL}})
	testkit.RequireNoError(t, err)
	t.Cleanup(created.Close)
	return created
}

func TestMachineHealthUsesEachMembersOwnState(t *testing.T) {
	const needs = "shard 1 needs %d healthy members on other machines, and has %d; "
	for _, test := range []struct {
		machines                         string
		ownStates                        map[string]string
		expectedRestart, expectedMembers string
	}{
		{"abc", nil, "<nil>", "<nil>"},
		{"abc", map[string]string{"b.1": "probing"}, "<nil>", "shard 1: b.1 is probing"},
		{"abc", map[string]string{"c.1": "unreachable"}, fmt.Sprintf(needs, 2, 1) + "c.1 is unreachable", "<nil>"},
		{"abc", map[string]string{"a.1": "not ready"}, fmt.Sprintf(needs, 2, 1) + "a.1 is not ready", "<nil>"},
		{"abc", map[string]string{"a.1>c.1": "broken"}, fmt.Sprintf(needs, 2, 1) + "a.1 cannot reach c.1", "<nil>"},
		{"abcde", map[string]string{"a.1>c.1": "broken"}, "<nil>", "<nil>"},
		{"abcde", map[string]string{"c.1": "unreachable", "d": "probing"}, "<nil>", "<nil>"},
		{"abcde", map[string]string{"c.1": "unreachable", "d.1": "probing"}, fmt.Sprintf(needs, 3, 2) + "c.1 is unreachable; d.1 is probing", "<nil>"},
	} {
		health, err := startMembers(t, test.machines, test.ownStates).ReadMachineHealth(t.Context(), "b")
		testkit.RequireNoError(t, err)
		if restart, members := fmt.Sprint(health.CheckRestart()), fmt.Sprint(health.CheckMembers()); restart != test.expectedRestart || members != test.expectedMembers {
			t.Errorf("with %v, the checks return %q and %q, expected %q and %q", test.ownStates, restart, members, test.expectedRestart, test.expectedMembers)
		}
	}
	displaced := MachineHealth{Machine: "b", Shards: []api.ShardStatus{{PreferredLeader: "b", Coordinators: []api.CoordinatorStatus{{Name: "b", State: "follower"}}}}}
	if err := displaced.CheckMembers(); err == nil {
		t.Error("CheckMembers accepts a preferred leader that follows")
	}
	if _, err := startMembers(t, "abc", nil).ReadMachineHealth(t.Context(), "b.1"); err == nil || !strings.Contains(err.Error(), "[a b c]") {
		t.Errorf("ReadMachineHealth of a member's name returned %v, expected a list of the machines", err)
	}
}
