package uplink

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// AmendEpochs has the catalog mark the edge's summaries of spans. Without a leader it sends nothing.
func (u *Uplink) AmendEpochs(ctx context.Context, spans traffic.EpochSpans) (isSent bool, _ error) {
	client := u.findLeaderClient()
	if client == nil {
		return false, nil
	}
	request := &ingestpb.AmendEpochsRequest{}
	for _, span := range spans {
		request.Spans = append(request.Spans, &ingestpb.EpochSpan{First: int64(span.First), End: int64(span.End), LostPackets: span.LostPackets})
	}
	_, err := client.AmendEpochs(u.addCredential(ctx), request)
	return true, err
}
