package uplink

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	maxRetainedReportBytes = 2 << 20
	// maxReportBytes limits the reports in one message. It exceeds the largest report.
	maxReportBytes = 3 << 19
	// maxAttachedReportBytes limits those that share a message with a summary, which may have the largest size.
	maxAttachedReportBytes = 512
)

// SendReport sends report to the leader, and repeats it to later leaders while standing.Log retains it.
func (u *Uplink) SendReport(report *querypb.StandingReport) {
	u.QueueReport(report)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.leader != nil {
		u.leader.wake()
	}
}

// QueueReport is SendReport for a report that waits for the next message.
func (u *Uplink) QueueReport(report *querypb.StandingReport) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.reports.Append(report, time.Now())
}

// attachReports adds the reports that the leader lacks to message, as far as they fit. u.mutex must be held.
func (u *Uplink) attachReports(message *ingestpb.EdgeMessage, hasSummary bool, now time.Time) {
	maxBytes := maxReportBytes
	if hasSummary {
		maxBytes = maxAttachedReportBytes
	}
	if message.StandingReports, u.delivery.reportCursor = u.reports.Read(u.delivery.reportCursor, maxBytes, now); u.delivery.reportCursor != u.reports.Cursor {
		u.leader.wake()
	}
}

// applyStandingQueries calls OnStandingQueries if the leader's differ from the last ones. u.mutex must be held.
func (u *Uplink) applyStandingQueries() {
	if u.leader == nil || u.leader.standingQueries == u.standingQueries {
		return
	}
	if !proto.Equal(u.leader.standingQueries, u.standingQueries) {
		u.config.OnStandingQueries(u.leader.standingQueries)
	}
	u.standingQueries = u.leader.standingQueries
}
