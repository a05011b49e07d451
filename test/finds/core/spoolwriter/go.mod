// The module path gives access to the product's internal packages.
module github.com/rivermark/sketchmon/spoolwriter

go 1.26.0

// The build adds a replace directive for the product's checkout to a copy of this file.
require github.com/rivermark/sketchmon v0.0.0
