package signature_test

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// portGenerator returns independent ports.
type portGenerator func(*rand.Rand) uint16

func drawPorts(first, last int) portGenerator {
	return func(random *rand.Rand) uint16 { return uint16(first + random.IntN(last-first+1)) }
}

// mixPorts returns the generator that uses first for share of its ports.
func mixPorts(share float64, first, second portGenerator) portGenerator {
	return func(random *rand.Rand) uint16 {
		if random.Float64() < share {
			return first(random)
		}
		return second(random)
	}
}

var (
	httpsPort, nfsPort                = drawPorts(443, 443), drawPorts(2049, 2049)
	allPorts, lowPorts                = drawPorts(1, 65535), drawPorts(1, 511)
	ephemeralPorts, unprivilegedPorts = drawPorts(32768, 60999), drawPorts(1024, 65535)
	reservedPorts                     = drawPorts(665, 1023)
)

// portCase is a rise of full segments on a web server.
type portCase struct {
	source, destination portGenerator
	// hasEarlierClients is set if the baseline has short segments on those ports, in place of the web server's.
	hasEarlierClients bool
	// scanShare is the share of the web server's baseline that goes to random ports below 1024.
	scanShare float64
}

// countRules returns the number of trials in which the rise gets a rule.
func (c portCase) countRules(t *testing.T, sampleCount int, trialCount uint64) (ruleCount uint64) {
	added := generateFullSegments(func(p *attack.Packet, random *rand.Rand) {
		p.SourcePort, p.DestinationPort = c.source(random), c.destination(random)
	})
	normal := added.Modify(func(p *attack.Packet, random *rand.Rand) {
		if p.TransportBytes = 32; p.Flags&traffic.FlagPSH != 0 {
			p.TransportBytes += random.IntN(800)
		}
		if !c.hasEarlierClients {
			p.SourcePort, p.DestinationPort = ephemeralPorts(random), httpsPort(random)
		}
		if c.scanShare > 0 && random.Float64() < c.scanShare {
			p.DestinationPort = drawPorts(1, 1023)(random)
		}
	})
	for seed := range trialCount {
		if (trial{normal: normal, added: added, ratio: 10, seed: seed, sampleCount: sampleCount}).findSignature(t).Verdict == signature.Attack {
			ruleCount++
		}
	}
	return ruleCount
}

// sharedSampleCount is the current samples of an alert that shares a draw with three others.
const sharedSampleCount = 2133

func checkRuleCounts(t *testing.T, expected uint64, cases map[string]portCase) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if actual := c.countRules(t, sharedSampleCount, *seedCount); actual != expected {
				t.Errorf("%d of %d seeds have a rule, expected %d", actual, *seedCount, expected)
			}
		})
	}
}

func TestFullSegmentsOnGeneratedPortsHaveARule(t *testing.T) {
	checkRuleCounts(t, *seedCount, map[string]portCase{
		"to 200 services":                  {source: ephemeralPorts, destination: mixPorts(0.6, drawPorts(1, 100), drawPorts(900, 999))},
		"to two ranges":                    {source: ephemeralPorts, destination: mixPorts(0.4, drawPorts(1, 1023), drawPorts(8000, 8999))},
		"from 80 to all ports":             {source: drawPorts(80, 80), destination: allPorts},
		"to all ports":                     {source: ephemeralPorts, destination: allPorts},
		"from and to all ports":            {source: allPorts, destination: allPorts},
		"to ports up to 500":               {source: ephemeralPorts, destination: drawPorts(1, 500)},
		"to ports up to 1023":              {source: ephemeralPorts, destination: drawPorts(1, 1023)},
		"to ports up to 9000":              {source: ephemeralPorts, destination: drawPorts(1, 9000)},
		"to ports 300 to 5000":             {source: ephemeralPorts, destination: drawPorts(300, 5000)},
		"to ports up to 5000, 30% to 443":  {source: ephemeralPorts, destination: mixPorts(0.3, httpsPort, drawPorts(1, 5000))},
		"from 80 to ports up to 5000":      {source: drawPorts(80, 80), destination: drawPorts(1, 5000)},
		"from all ports":                   {source: allPorts, destination: httpsPort},
		"from ports up to 1023":            {source: drawPorts(1, 1023), destination: httpsPort},
		"from ports up to 5000":            {source: drawPorts(1, 5000), destination: httpsPort},
		"from ports up to 9000":            {source: drawPorts(1, 9000), destination: httpsPort},
		"from 80 to ports 300 to 5000":     {source: drawPorts(80, 80), destination: drawPorts(300, 5000)},
		"from 80 to ports 100 to 60000":    {source: drawPorts(80, 80), destination: drawPorts(100, 60000)},
		"from 80 to all ports, 30% to 443": {source: drawPorts(80, 80), destination: mixPorts(0.3, httpsPort, allPorts)},
	})
}

func TestTransfersOnClientPortsHaveNoRule(t *testing.T) {
	servicePorts := func(random *rand.Rand) uint16 {
		return [...]uint16{20, 21, 22, 23, 25, 53, 80, 81, 110, 123, 143, 443, 465, 993, 995}[random.IntN(15)]
	}
	checkRuleCounts(t, 0, map[string]portCase{
		"uploads":                                   {source: ephemeralPorts, destination: httpsPort},
		"uploads, 1% below 512":                     {source: mixPorts(0.01, lowPorts, ephemeralPorts), destination: httpsPort},
		"uploads, 15% below 512":                    {source: mixPorts(0.15, lowPorts, ephemeralPorts), destination: httpsPort},
		"uploads, 15% below 1024":                   {source: mixPorts(0.15, drawPorts(1, 1023), unprivilegedPorts), destination: httpsPort},
		"uploads, 1% below 512, rest unprivileged":  {source: mixPorts(0.01, lowPorts, unprivilegedPorts), destination: httpsPort},
		"uploads, 40% from all ports":               {source: mixPorts(0.4, allPorts, ephemeralPorts), destination: httpsPort},
		"uploads of earlier clients on all ports":   {source: allPorts, destination: httpsPort, hasEarlierClients: true},
		"uploads of earlier clients on low ports":   {source: drawPorts(1, 5000), destination: httpsPort, hasEarlierClients: true},
		"writes of earlier clients to 30 services":  {source: ephemeralPorts, destination: drawPorts(600, 629), hasEarlierClients: true},
		"NFS writes":                                {source: reservedPorts, destination: nfsPort},
		"NFS writes, 5% below 512":                  {source: mixPorts(0.05, lowPorts, reservedPorts), destination: nfsPort},
		"NFS writes, 40% below 512":                 {source: mixPorts(0.4, lowPorts, reservedPorts), destination: nfsPort},
		"downloads":                                 {source: httpsPort, destination: unprivilegedPorts},
		"downloads, 5% below 512":                   {source: httpsPort, destination: mixPorts(0.05, lowPorts, ephemeralPorts)},
		"downloads, 40% below 512":                  {source: httpsPort, destination: mixPorts(0.4, lowPorts, ephemeralPorts)},
		"downloads of earlier clients on all ports": {source: httpsPort, destination: allPorts, hasEarlierClients: true},
		"downloads, 3% from 15 services":            {source: mixPorts(0.03, servicePorts, unprivilegedPorts), destination: ephemeralPorts},
		"downloads from peers, 1% below 512":        {source: unprivilegedPorts, destination: mixPorts(0.01, lowPorts, ephemeralPorts)},
		"passive FTP uploads":                       {source: ephemeralPorts, destination: drawPorts(49152, 65535)},
	})
}

func TestFloodOfFullSegmentsHasARuleInASharedDraw(t *testing.T) {
	t.Parallel()
	const trialCount = 12
	if ruleCount := (portCase{source: ephemeralPorts, destination: allPorts}).countRules(t, sharedSampleCount, trialCount); ruleCount != trialCount {
		t.Errorf("%d of %d trials have a rule, expected all", ruleCount, trialCount)
	}
}

func TestUploadsWithRarePrivilegedPortsHaveNoRule(t *testing.T) {
	t.Parallel()
	uploads := portCase{source: mixPorts(0.0025, drawPorts(1, 1023), unprivilegedPorts), destination: httpsPort}
	if ruleCount := uploads.countRules(t, 3*sharedSampleCount, 3); ruleCount > 0 {
		t.Errorf("%d trials have a rule, expected none", ruleCount)
	}
}

// The ports of a sweep that wraps are not uniform on one range, and few are privileged.
func TestLimitFloodOfFullSegmentsOnAWrappedRangeHasNoRule(t *testing.T) {
	if (portCase{source: ephemeralPorts, destination: drawPorts(50000, 79999)}).countRules(t, sharedSampleCount, 1) > 0 {
		t.Error("the flood has a rule: make this a regression test")
	}
}

// An alert that shares a draw with 23 others has about four samples with privileged ports.
func TestLimitFloodOfFullSegmentsHasNoRuleAmongManyAlerts(t *testing.T) {
	if (portCase{source: ephemeralPorts, destination: allPorts}).countRules(t, 278, 1) > 0 {
		t.Error("the flood has a rule: make this a regression test")
	}
}

// Without the scan, this is the case "to ports up to 500" of TestFullSegmentsOnGeneratedPortsHaveARule.
func TestLimitScanInTheBaselineTakesTheRuleFromAFloodToLowPorts(t *testing.T) {
	if (portCase{source: ephemeralPorts, destination: drawPorts(1, 500), scanShare: 0.1}).countRules(t, sharedSampleCount, 1) > 0 {
		t.Error("the flood has a rule: make this a regression test")
	}
}
