package bytebudget

import "slices"

// Profile is the size of one summary without a limit, and its keys.
type Profile struct {
	Bytes float64 `json:"bytes"`
	KeyCounts
}

// windowLength is ten minutes of epochs.
const windowLength = 60

// Window holds the profiles of an edge's last epochs outside floods. A flood of any length therefore never
// becomes usual. The zero value is empty. It is not safe for concurrent use.
type Window struct {
	// columns has the fields of the profiles. The next one replaces index addedCount modulo windowLength.
	columns    [6][windowLength]float32
	addedCount int
	usual      Profile
}

// Add records the profile of an epoch.
func (w *Window) Add(profile Profile) {
	medians := [...]float64{profile.Bytes, profile.Distinct, profile.Repeated, profile.Outliers, profile.SampleWeight, profile.Customers}
	for i := range w.columns {
		w.columns[i][w.addedCount%windowLength] = float32(medians[i])
		column := w.columns[i]
		sorted := column[:min(w.addedCount+1, windowLength)]
		slices.Sort(sorted)
		medians[i] = float64(sorted[len(sorted)/2])
	}
	w.addedCount++
	w.usual = Profile{medians[0], KeyCounts{medians[1], medians[2], medians[3], medians[4], medians[5]}}
}

// Usual returns the median of each field, or the zero value if w is empty.
func (w *Window) Usual() Profile { return w.usual }
