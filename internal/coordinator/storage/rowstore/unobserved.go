package rowstore

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// addUnobserved records the stored fields that edges lack, which have observed only the given ones.
func (f *epochFacts) addUnobserved(observed traffic.FieldSet, edges *roaring.Bitmap) {
	var fields traffic.FieldSet
	for _, stored := range samplerow.StoredFields {
		fields = fields.With(stored.Field.ID) &^ observed
	}
	if fields == 0 {
		return
	}
	if f.unobserved == nil {
		f.unobserved = map[traffic.FieldSet]*roaring.Bitmap{}
	}
	f.unobserved[fields] = unite(f.unobserved[fields], edges)
}

// advanceUnobserved is gapTracker.advance for each set of fields. edges is as in epochFacts.unobserved.
func (r *spanReader) advanceUnobserved(epoch traffic.Epoch, edges map[traffic.FieldSet]*roaring.Bitmap) {
	for fields := range edges {
		if r.unobserved[fields] == nil {
			r.unobserved[fields] = new(gapTracker)
		}
	}
	for fields, tracker := range r.unobserved {
		r.Unobserved[fields] = tracker.advance(r.Unobserved[fields], epoch, edges[fields], pull.ReasonNotObserved)
	}
}
