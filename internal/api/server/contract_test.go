package server_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// contractBackend has a fixed contract.
type contractBackend struct {
	api.Backend
	current contract.Contract
}

func (b contractBackend) Contract(context.Context) (contract.Contract, error) { return b.current, nil }

type acceptingAdmin struct{ api.Admin }

func (acceptingAdmin) AwaitCatalog(context.Context) error { return nil }

func (acceptingAdmin) CatalogVersion(context.Context) (uint64, error) { return 1, nil }

func (acceptingAdmin) SetContract(context.Context, contract.Contract, api.ContractOptions) (api.ContractChange, error) {
	return api.ContractChange{}, nil
}

func TestOnlyAClientThatKnowsTheNewerContractKeysCanDropThem(t *testing.T) {
	zoned := contract.Default()
	zoned.BillingTimeZone = "UTC"
	backend := contractBackend{apitest.NewBackend(t), zoned}
	url := apitest.Serve(t, server.Options{Backend: backend, Admin: acceptingAdmin{}, AdminToken: "admin"}).URL
	earlier := apitest.NewCaller(t, url, "admin")
	earlier.BaseVersion, earlier.Specification = "1", nil
	for _, test := range []struct {
		parameters string
		proposed   contract.Contract
		expected   int
	}{
		{"?base_digest=1", contract.Default(), http.StatusConflict},
		{"?base_digest=1", zoned, http.StatusOK},
		{"", contract.Default(), http.StatusOK},
	} {
		body, err := json.Marshal(test.proposed)
		testkit.RequireNoError(t, err)
		if actual, reply := earlier.Call(t, http.MethodPut, api.BasePath+"/contract"+test.parameters, string(body)); actual != test.expected {
			t.Errorf("PUT /contract%s with the time zone %q = %d %s, expected %d", test.parameters, test.proposed.BillingTimeZone, actual, reply, test.expected)
		}
	}
	current, err := client.New(client.Config{URLs: []string{url}, Token: "admin"})
	testkit.RequireNoError(t, err)
	defer current.Close()
	_, err = current.EditContract(t.Context(), func(proposed *contract.Contract) error { proposed.BillingTimeZone = ""; return nil }, false)
	testkit.RequireNoError(t, err)
}
