//go:build linux

// Command netflow sends the same IPFIX flows to an edge, goflow2 and nfacctd in turn, each on one
// core, and prints the records that each counts in a second of its CPU time.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	flowAddress, metricsAddress = "127.0.0.1:12055", "127.0.0.1:12056"
	recordsPerDatagram          = 24
	distinctDatagramCount       = 40_000
)

var (
	executable = flag.String("sketchmon", "sketchmon", "path of the sketchmon program")
	goflow     = flag.String("goflow2", "goflow2", "path of the goflow2 program")
	core       = flag.String("core", "1", "the processor on which each collector runs")
	recordRate = flag.Float64("rate", 200_000, "records to send in a second")
	duration   = flag.Duration("duration", 20*time.Second, "time of each run")
	roundCount = flag.Int("rounds", 3, "runs of each collector")
	selection  = flag.String("collectors", "sketchmon,goflow2,nfacctd", "comma-separated collectors")
)

// collector is a command, and a function that returns the records that it has counted. That may call stop.
type collector struct {
	arguments    []string
	countRecords func(stop func()) (float64, error)
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "sketchmon-netflow-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	locate := func(name string) string { return filepath.Join(directory, name) }
	for name, content := range map[string]string{
		"trace.csv": "start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes\n0,1,idle,lab,192.0.2.1,a,1,1,64\n",
		"edge.yaml": "netflow: {listen: " + flowAddress + ", exporters: [{address: 127.0.0.0/8, kind: flows, max_delay: 70s, default_rate: 1000, sampled_direction: ingress}]}",
		// It sums only the flows of each port, which is less than the edge's six tables.
		"nfacctd.conf": "nfacctd_ip: 127.0.0.1\nnfacctd_port: 12055\nnfacctd_pipe_size: 8388608\nplugins: print\naggregate: dst_port, flows\nplugin_buffer_size: 102400\n" +
			"plugin_pipe_size: 102400000\nprint_cache_entries: 131101\nprint_refresh_time: 3600\nprint_output: csv\nprint_output_file: " + locate("nfacctd.csv") + "\n",
	} {
		err = errors.Join(err, os.WriteFile(locate(name), []byte(content), 0o600))
	}
	if err != nil {
		return err
	}
	started, err := cluster.Start(ctx, cluster.Options{Executable: *executable, MaxDelay: 70 * time.Second, Workload: workload.Spec{TracePath: locate("trace.csv")}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, started.Stop()) }()
	customers := []byte("prefix,customer\n")
	for index := range 4096 {
		customers = fmt.Appendf(customers, "100.%d.%d.0/24,c%d\n", 64+index>>8, index&255, index)
	}
	if _, err = started.Client.SetCustomers(ctx, customers); err != nil {
		return err
	}
	if _, err = started.Client.Enroll(ctx, []api.NewEdge{{Name: "router", Region: "lab"}}, directory); err != nil {
		return err
	}
	collectors := map[string]collector{
		"sketchmon": {
			[]string{*executable, "edge", "--config", locate("edge.yaml"), "--credential", client.CredentialPath(directory, "router"), "--data-directory", locate("data"), "--metrics-listen", metricsAddress},
			func(func()) (float64, error) { return sumMetric("sketchmon_netflow_records_total", `"counted"`) },
		},
		// It only converts records and discards them, in its cheapest format.
		"goflow2": {
			[]string{*goflow, "-listen", "netflow://" + flowAddress + "?blocking=true", "-addr", metricsAddress, "-format", "bin", "-transport.file", os.DevNull, "-loglevel", "error"},
			func(func()) (float64, error) {
				return sumMetric("goflow2_flow_process_nf_flowset_records_total", `"DataFlowSet"`)
			},
		},
		"nfacctd": {[]string{"nfacctd", "-f", locate("nfacctd.conf")}, func(stop func()) (float64, error) {
			stop()
			content, err := os.ReadFile(locate("nfacctd.csv"))
			return sumColumn(strings.Split(string(content), "\n"), ",", 2), errors.Join(err, os.Remove(locate("nfacctd.csv")))
		}},
	}
	template, datagrams := buildDatagrams()
	for range *roundCount {
		for name := range strings.SplitSeq(*selection, ",") {
			if err := measureCollector(name, collectors[name], template, datagrams); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// buildDatagrams returns flows of skewed prefixes, customers, ports and sizes, on 16 interfaces.
func buildDatagrams() (template []byte, datagrams [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	prefixes, customers, ports, sizes := rand.NewZipf(random, 1.05, 1, 1<<20), rand.NewZipf(random, 1.1, 1, 4095), rand.NewZipf(random, 1.2, 1, 65535), rand.NewZipf(random, 2, 1, 10_000)
	formatAddress := func(number uint64) string {
		return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(number)))).String()
	}
	header, records := inputtest.FlowHeader{Version: 10, ExportSeconds: uint32(time.Now().Unix())}, make([]inputtest.FlowRecord, recordsPerDatagram)
	for range distinctDatagramCount {
		for index := range records {
			packetCount := sizes.Uint64() + 1
			records[index] = inputtest.NewFlowRecord(formatAddress(prefixes.Uint64()*2654435761<<8|1), formatAddress(100<<24|64<<16+customers.Uint64()<<8|1),
				uint16(ports.Uint64()), packetCount, packetCount*(40+random.Uint64N(1461)), inputtest.NewFlowField(6, 1, 0),
				inputtest.NewFlowField(152, 8, uint64(header.ExportSeconds)*1000-20_000), inputtest.NewFlowField(153, 8, uint64(header.ExportSeconds)*1000-10_000))
			records[index][7] = inputtest.NewFlowField(10, 4, 1+random.Uint64N(16))
		}
		datagrams = append(datagrams, header.BuildDatagram(inputtest.BuildDataSet(256, records...)))
	}
	return header.BuildDatagram(records[0].BuildTemplateSet(10, 256, 0)), datagrams
}

func measureCollector(name string, c collector, template []byte, datagrams [][]byte) error {
	var output strings.Builder
	command := exec.Command("taskset", append([]string{"-c", *core}, c.arguments...)...)
	command.Stderr = &output
	if err := command.Start(); err != nil {
		return err
	}
	stop := func() {
		_ = command.Process.Signal(syscall.SIGINT)
		_ = command.Wait() // An interrupt is its normal end.
	}
	defer stop()
	// An edge counts from its first whole epoch.
	time.Sleep(3 * time.Second)
	if name == "sketchmon" {
		time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()))
	}
	connection, err := net.Dial("udp", flowAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	idleSeconds := readCPUSeconds(command.Process.Pid)
	_, err = connection.Write(template)
	sentCount := 0
	for start := time.Now(); err == nil && time.Since(start) < *duration; sentCount += recordsPerDatagram {
		time.Sleep(time.Until(start.Add(time.Duration(float64(sentCount) / *recordRate * float64(time.Second)))))
		datagram := datagrams[sentCount/recordsPerDatagram%len(datagrams)]
		binary.BigEndian.PutUint32(datagram[8:], uint32(sentCount))
		_, err = connection.Write(datagram)
	}
	time.Sleep(time.Second)
	seconds := readCPUSeconds(command.Process.Pid) - idleSeconds
	count, countErr := c.countRecords(stop)
	fmt.Printf("%-10s counted %9.0f of %9d records in %5.2f CPU seconds: %8.0f records/s\n", name, count, sentCount, seconds, count/seconds)
	if err = errors.Join(err, countErr); err != nil {
		stop()
		return fmt.Errorf("%w; it printed: %s", err, &output)
	}
	return nil
}

// readCPUSeconds returns the time for which the threads of a process and of its children have run.
func readCPUSeconds(processID int) (seconds float64) {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID)) // A process that has ended counts 0.
	_, afterName, _ := strings.Cut(string(content), ") ")
	const userTicksIndex, ticksPerSecond = 11, 100
	seconds = (sumColumn([]string{afterName}, " ", userTicksIndex) + sumColumn([]string{afterName}, " ", userTicksIndex+1)) / ticksPerSecond
	processes, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range processes {
		content, _ := os.ReadFile(path)
		if _, afterName, _ := strings.Cut(string(content), ") "); sumColumn([]string{afterName}, " ", 1) == float64(processID) {
			childID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			seconds += readCPUSeconds(childID)
		}
	}
	return seconds
}

// sumColumn skips the lines without a number at index.
func sumColumn(lines []string, separator string, index int) (sum float64) {
	for _, line := range lines {
		if cells := strings.Split(line, separator); len(cells) > index {
			value, _ := strconv.ParseFloat(cells[index], 64)
			sum += value
		}
	}
	return sum
}

func sumMetric(name, label string) (sum float64, _ error) {
	response, err := http.Get("http://" + metricsAddress + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	for line := range strings.SplitSeq(string(content), "\n") {
		if strings.HasPrefix(line, name) && strings.Contains(line, label) {
			sum += sumColumn([]string{line}, " ", 1)
		}
	}
	return sum, err
}
