// The page's types are generated from openapi.yaml, so tsc also checks the page against the API.
import type UPlot from "uplot";
import type { components, paths } from "./node_modules/.cache/openapi.d.ts";

declare global {
  type PlotSeries = UPlot.Series;
  type Plot = UPlot;

  type Schemas = components["schemas"];
  type Answer = Schemas["Answer"];
  type Dimension = Schemas["Dimension"];
  type Measure = Schemas["Measure"];
  type Problem = Schemas["Problem"];
  type Result = Schemas["Result"];
  type Status = Schemas["Status"];
  type Interval = { estimate: number; lower: number; upper: number };

  type ReadPath =
    | "/count"
    | "/top"
    | "/series"
    | "/status"
    | "/fleet"
    | "/explain"
    | "/alerts"
    | "/alerts/history"
    | "/alerts/firing"
    | "/changes"
    | "/percentile"
    | "/choices"
    | "/search"
    | "/unusual"
    | "/verdict";
  type ReadOperation<Path extends ReadPath> = paths[`/api/v1${Path}`]["get"];
  type ReadParameters<Path extends ReadPath> = ReadOperation<Path>["parameters"]["query"];
  type ReadReply<Path extends ReadPath> = ReadOperation<Path>["responses"][200]["content"]["application/json"];

  type Child = Node | string | false | null | undefined;
  type Tone = "good" | "warning" | "bad" | "neutral";
  type Column<Row> = [
    title: string,
    className:
      | ""
      | "name"
      | "number"
      | "wide"
      | "optional"
      | "number optional"
      | "number breakable"
      | "wrapped"
      | "wrapped optional",
    render: (row: Row, index: number) => Child,
  ];

  /** A time from start up to end, in Unix seconds. */
  type Span = { start: number; end: number };

  type Field =
    | "src_prefix"
    | "customer"
    | "dst_port"
    | "protocol"
    | "src_port"
    | "dst_addr"
    | "tcp_flags"
    | "packet_length"
    | "src_asn"
    | "ttl"
    | "interface"
    | "src_country";
  type Filters = Partial<Record<Field, string>>;

  /** Everything that selects what the page shows. It is the query string of the page's URL. */
  type Route = Filters & {
    view?: string;
    layer?: string;
    dimension?: Dimension;
    measure?: Measure;
    direction?: Schemas["Direction"];
    key?: string;
    region?: string;
    edge?: string;
    /** Conditions such as provider=lumen, joined by "+". */
    label?: string;
    /** The length of the selected time, such as 90s or 7d. Without it, the view is of one epoch. */
    window?: string;
    /** Pauses the page. The selected time ends with this epoch. */
    epoch?: string;
    /** How long before the selected time the baseline of a change is. */
    baseline?: string;
    prefix_length?: string;
    /** "lines" draws a line for each key instead of stacked bands. */
    chart?: string;
    /** Select the rows of the fleet view's table: a part of their names, and how many to skip. */
    match?: string;
    offset?: string;
    /** With key, selects the alert whose evidence is shown. */
    rule?: string;
    /** The ID of one of that alert's firings. */
    firing?: string;
  };

  /** What one update shows. epoch is the route's, or else the newest. */
  type Context = {
    route: Route;
    status: Status;
    choices: Schemas["Choices"];
    epoch: number /** It has no rules, and is undefined on a server without alerting. */;
    alerts: Promise<Schemas["AlertState"] | Error | undefined>;
  };

  type View = {
    createToolbar(context: Context): Child[];
    loadContent(context: Context): Promise<Child[]>;
    /** If set, the view is loaded once more, this long after each announcement of an epoch. */
    FOLLOW_UP_DELAY_MS?: number;
    /** If set, the live view is loaded again this long after each load. */
    POLL_INTERVAL_MS?: number;
    /** If set, later epochs also change what the view shows while it is paused. */
    IS_NEVER_FINAL?: boolean;
  };
}
