package server_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newSmallCustomerBackend has a customer with one source of 20,000 packets an epoch, among 3,000 sources of another.
func newSmallCustomerBackend(t *testing.T) *apitest.Backend {
	rows := []string{"0,60000,fra-1,fra,198.51.100.1,small,443,120000,1000"}
	for index := range 3000 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-1,fra,10.%d.%d.1,large,443,6000,1000", index/256, index%256))
	}
	return apitest.NewBackend(t, rows...)
}

const smallCustomerTop = "/top?dimension=src_prefix&customer=small"

func TestWidePairIsReplacedOnlyByANarrowerPullOfTheSameEdges(t *testing.T) {
	backend := newSmallCustomerBackend(t)
	caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).URL, "")
	pushed, pulled := fetchReply[query.Answer](t, caller, smallCustomerTop+"&pull=false"), fetchReply[query.Answer](t, caller, smallCustomerTop+"&pull=true")
	actual := fetchReply[query.Answer](t, caller, smallCustomerTop)
	// The choice between two intervals needs a stricter level for one of them.
	if upper := actual.Results[0].Upper; pushed.IsPulled || !actual.IsPulled || actual.Results[0].Estimate != pulled.Results[0].Estimate ||
		upper <= pulled.Results[0].Upper || upper > 1.02*pulled.Results[0].Upper || actual.Revision != pushed.Revision {
		t.Errorf("the default answer is %+v, expected %+v with slightly wider bounds, and the revision of %+v", actual, pulled, pushed)
	}
	editPulled := func(edit func(*query.Answer)) apitest.Condition {
		return apitest.Condition{EditAnswer: func(answer *query.Answer) {
			if answer.IsPulled {
				edit(answer)
			}
		}}
	}
	for name, condition := range map[string]apitest.Condition{
		"other edges": editPulled(func(answer *query.Answer) { answer.Coverage.CoveredIDs = "1-2" }),
		"loss":        editPulled(func(answer *query.Answer) { answer.Partial = true }),
		"another reason": editPulled(func(answer *query.Answer) {
			answer.Coverage.Missing = []query.Gap{{Edge: "fra-2", Reason: traffic.ReasonPullLimited}}
		}),
		"thinning": editPulled(func(answer *query.Answer) { answer.Results[0].Upper *= 100 }),
		"a refusal": {EditRequest: func(request *query.Request) error {
			return map[bool]error{true: query.ErrPullLimited}[request.ShouldPull]
		}},
	} {
		condition.NewestEpoch = apitest.LastEpoch
		backend.SetCondition(condition)
		if actual := fetchReply[query.Answer](t, caller, smallCustomerTop); actual.IsPulled || actual.Partial || actual.Results[0] != pushed.Results[0] {
			t.Errorf("after a pull with %s the answer is %+v, expected a complete pushed one with %+v", name, actual, pushed.Results)
		}
	}
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
		if request.ShouldPull {
			t.Errorf("%+v was pulled, expected no pull of a narrow pair or of a single field", request)
		}
		return nil
	}})
	fetchReply[query.Answer](t, caller, "/top?dimension=dst_port&customer=large")
	fetchReply[query.Answer](t, caller, "/count?dimension=src_prefix&key=10.0.0.0/24")
}

func TestPartialPairThatAPullHasReplacedReadsNoRows(t *testing.T) {
	backend := newSmallCustomerBackend(t)
	caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).URL, "")
	backend.SetCondition(apitest.Condition{
		NewestEpoch: 12,
		EditAnswer:  func(answer *query.Answer) { answer.Partial, answer.Coverage.EdgeEpochShare = true, 0.5 },
		EditRequest: func(request *query.Request) error {
			if request.ShouldReadRows {
				t.Errorf("%+v reads sample rows, which can lack an edge whose summary is stored", request)
			}
			return nil
		},
	})
	if actual := fetchReply[query.Answer](t, caller, smallCustomerTop+"&epoch=3"); !actual.IsPulled {
		t.Errorf("the answer is %+v, expected a pulled one", actual)
	}
}

// stoppedEdgeBackend answers for a range in which the only edge has rows of 6 of 10 epochs, and replies to no pull.
type stoppedEdgeBackend struct {
	*apitest.Backend
	isRosterUnconfirmed bool
}

func (stoppedEdgeBackend) ChooseDefaultEpoch() traffic.Epoch { return 30 }

func (b stoppedEdgeBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	answer := &query.Answer{
		Start: request.Start, End: request.End, Dimension: traffic.NamedDimension{Dimension: traffic.SrcPort}, Measure: traffic.Packets,
		Scope: "fleet", Source: query.SourcePull, Partial: true, Coverage: query.Coverage{ExpectedEdgeEpochCount: 10, IsRosterUnconfirmed: b.isRosterUnconfirmed},
	}
	if request.ShouldReadRows {
		answer.Source = query.SourceRows
		answer.Coverage.CoveredEdgeEpochCount, answer.Coverage.EdgeEpochShare, answer.Coverage.EstimatedTrafficShare = 6, 0.6, 0.6
	}
	return answer, nil
}

func TestRowsReplaceAPullThatCoversLessAlsoAfterARecovery(t *testing.T) {
	for _, isRosterUnconfirmed := range []bool{false, true} {
		backend := stoppedEdgeBackend{apitest.NewBackend(t), isRosterUnconfirmed}
		caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).URL, "")
		actual := fetchReply[query.Answer](t, caller, "/top?dimension=src_port&start=1970-01-01T00:00:10Z&end=1970-01-01T00:01:50Z")
		if actual.Source != query.SourceRows {
			t.Errorf("with roster_unconfirmed=%t the source is %s, expected %s", isRosterUnconfirmed, actual.Source, query.SourceRows)
		}
	}
}

func TestOptionalPullLeavesItsSlotToOtherQueries(t *testing.T) {
	backend := newSmallCustomerBackend(t)
	processorCount := runtime.GOMAXPROCS(1) // The handler then runs one large query at a time.
	caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).URL, "")
	runtime.GOMAXPROCS(processorCount)
	statuses := make(chan int, 1)
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
		if !request.ShouldPull {
			return nil
		}
		status, _ := caller.Call(t, http.MethodGet, api.BasePath+smallCustomerTop+"&pull=false", "")
		statuses <- status
		return errors.New("no edge replies")
	}})
	fetchReply[query.Answer](t, caller, smallCustomerTop)
	if len(statuses) == 0 || <-statuses != http.StatusOK {
		t.Error("no query was answered during the pull, expected one")
	}
}

func TestParametersThatCannotApplyAreRefused(t *testing.T) {
	_, caller := startServer(t)
	for target, expected := range map[string]string{
		"/top?dimension=protocol&prefix_length=24":                       "needs dimension src_prefix",
		"/top?dimension=customer&ipv6_prefix_length=48":                  "needs dimension src_prefix",
		"/changes?dimension=protocol&prefix_length=24":                   "needs dimension src_prefix",
		"/changes?dimension=src_prefix&key=none&prefix_length=16":        "excludes key",
		"/changes?dimension=dst_port&key=80&order=rise":                  "excludes key",
		"/changes?dimension=dst_port&key=80&key=443&limit=1":             "limit is 1",
		"/top?dimension=protocol&pull=false":                             "protocol",
		"/top?dimension=dst_port&edge=ams-1&start=20s&pull=false":        "needs a pull",
		"/series?dimension=dst_port&edge=ams-1&pull=false":               "needs a pull",
		"/changes?dimension=dst_port&edge=a&baseline_end=20s&pull=false": "needs a pull",
		"/top?dimension=dst_port&start=2026-12-01T00:00:00":              "a date such as",
	} {
		if status, body := caller.Call(t, http.MethodGet, api.BasePath+target, ""); status != http.StatusBadRequest || !strings.Contains(string(body), expected) {
			t.Errorf("GET %s = %d %s, expected 400 and %q", target, status, body, expected)
		}
	}
}

// zonedBackend has a billing time zone, and answers each query with its range.
type zonedBackend struct {
	*apitest.Backend
	zone string
}

func (b zonedBackend) Contract(context.Context) (contract.Contract, error) {
	return contract.Contract{BillingTimeZone: b.zone}, nil
}

func (zonedBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	return &query.Answer{Start: request.Start, End: request.End, Scope: "fleet", Dimension: traffic.NamedDimension{Dimension: traffic.DstPort}, Measure: traffic.Packets}, nil
}

func TestDateIsTheStartOfItsDayInTheBillingTimeZone(t *testing.T) {
	backend := apitest.NewBackend(t)
	for _, test := range []struct{ zone, date, expected string }{
		{"", "2026-12-01", "2026-12-01T00:00:00Z"},
		{"Asia/Kolkata", "2026-12-01", "2026-11-30T18:30:00Z"},
		{"America/Santiago", "2024-09-08", "2024-09-08T04:00:00Z"}, // The day starts at 01:00.
		{"America/Havana", "2024-11-03", "2024-11-03T04:00:00Z"},   // Its first hour is repeated.
	} {
		response := httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodGet, api.BasePath+"/top?dimension=dst_port&end=2030-01-01&start="+test.date, nil)
		request.Header.Set("Authorization", "Bearer read")
		server.NewHandler(server.Options{Backend: zonedBackend{backend, test.zone}, ReadToken: "read"}).ServeHTTP(response, request)
		if !strings.Contains(response.Body.String(), `"start":"`+test.expected+`"`) {
			t.Errorf("%s in the zone %q gives %s, expected the start %s", test.date, test.zone, response.Body, test.expected)
		}
	}
}
