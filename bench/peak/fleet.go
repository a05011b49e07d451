package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// fleet calls a running cluster without the API's client, which would retry and decode every answer.
type fleet struct {
	*cluster.Cluster
	http *http.Client
	// token is that of the client file.
	token string
	// isKilled is indexed like Coordinators.
	isKilled []atomic.Bool
	// cpuSeconds has the last reading of each process, by its ID.
	cpuSeconds map[int]float64
}

func newFleet(running *cluster.Cluster) (*fleet, error) {
	var config client.Config
	err := configfile.Load(running.AdminConfigFile, &config)
	for index := len(running.Coordinators); index < len(config.URLs); index++ {
		running.Coordinators = append(running.Coordinators, cluster.Coordinator{Name: fmt.Sprint(index), APIURL: config.URLs[index]})
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(config.Authority))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 1000}
	return &fleet{
		Cluster: running, http: &http.Client{Transport: transport, Timeout: 15 * time.Second}, token: config.Token,
		isKilled: make([]atomic.Bool, len(running.Coordinators)), cpuSeconds: map[int]float64{},
	}, err
}

// call returns the body of a reply with status 200, from the coordinator at index or the next one that runs.
// header has pairs of a name and a value. A call with a body is a POST.
func (f *fleet) call(ctx context.Context, index int, path string, body []byte, header ...string) ([]byte, error) {
	for f.isKilled[index%len(f.isKilled)].Load() {
		index++
	}
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, f.Coordinators[index%len(f.isKilled)].APIURL+api.BasePath+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := f.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	if _, err = io.Copy(reply, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %.300s", response.StatusCode, reply)
	}
	return reply.Bytes(), err
}

func (f *fleet) callAsAdmin(ctx context.Context, index int, path string, body []byte, header ...string) ([]byte, error) {
	return f.call(ctx, index, path, body, append(header, "Authorization", "Bearer "+f.token, "Content-Type", "application/json")...)
}

// enrollSilentEdges gives each region consecutive edges. It writes no credentials.
func (f *fleet) enrollSilentEdges(ctx context.Context) error {
	edges := make([]api.NewEdge, *silentEdgeCount)
	for index := range edges {
		name := fmt.Sprintf("silent-%06d", index)
		hash := sha256.Sum256([]byte(name))
		edges[index] = api.NewEdge{Name: name, Region: fmt.Sprint("site-", index**silentRegionCount/len(edges)), TokenHash: hash[:]}
	}
	for batch := range slices.Chunk(edges, 5000) {
		version, err := f.callAsAdmin(ctx, 0, "/catalog-version", nil)
		if err != nil {
			return err
		}
		body, _ := json.Marshal(batch) // A NewEdge always encodes.
		digits := strings.TrimFunc(string(version), func(r rune) bool { return r < '0' || r > '9' })
		if _, err := f.callAsAdmin(ctx, 0, "/edges", body, "Sketchmon-Base-Version", digits); err != nil {
			return fmt.Errorf("enroll the silent edges: %w", err)
		}
	}
	return nil
}

func (f *fleet) killMachine() {
	for index, coordinator := range f.Coordinators {
		if process, err := os.FindProcess(coordinator.PID); err == nil && coordinator.Machine == f.Coordinators[0].Machine {
			f.isKilled[index].Store(true)
			_ = process.Kill() // It fails only if the process has ended.
		}
	}
}

// measureFreshness returns the time from the end of epoch until an answer covers every edge that reports, or until deadline.
func (f *fleet) measureFreshness(ctx context.Context, epoch traffic.Epoch, deadline time.Time) time.Duration {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for delay := time.Until(epoch.End()); wait.Sleep(ctx, delay); delay = 50 * time.Millisecond {
		var answer query.Answer
		body, err := f.callAsAdmin(ctx, len(f.Coordinators)-1, fmt.Sprintf("/count?dimension=dst_port&key=443&omit=missing&epoch=%d", epoch), nil)
		if err == nil && json.Unmarshal(body, &answer) == nil && answer.Coverage.CoveredCount >= *edgeCount {
			break
		}
	}
	return time.Since(epoch.End())
}

// readCPUSeconds returns the CPU time of all coordinators, and of all edges.
func (f *fleet) readCPUSeconds() (coordinators, edges float64) {
	const userTimeIndex, ticksPerSecond = 11, 100
	read := func(pid int) float64 {
		if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); err == nil {
			fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
			user, _ := strconv.ParseFloat(fields[userTimeIndex], 64)
			system, _ := strconv.ParseFloat(fields[userTimeIndex+1], 64)
			f.cpuSeconds[pid] = (user + system) / ticksPerSecond
		}
		return f.cpuSeconds[pid]
	}
	for _, coordinator := range f.Coordinators {
		coordinators += read(coordinator.PID)
	}
	for _, pid := range f.EdgePIDs {
		edges += read(pid)
	}
	return coordinators, edges
}

func (f *fleet) startProfiles(ctx context.Context, group *sync.WaitGroup) {
	for index, coordinator := range f.Coordinators {
		if f.isKilled[index].Load() {
			continue
		}
		group.Go(func() {
			profile, err := f.callAsAdmin(ctx, index, "/profile?kind=cpu&seconds=10", nil)
			if err == nil {
				err = os.WriteFile(*profilePrefix+strings.ReplaceAll(coordinator.Name, "/", "-"), profile, 0o644)
			}
			if err != nil {
				log.Printf("profile %s: %v", coordinator.Name, err)
			}
		})
	}
}
