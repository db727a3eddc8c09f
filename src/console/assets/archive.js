// The panel of the archive.

import { formatMilliseconds, renderTable, setText } from "./elements.js";

const formatTime = (time) => (time === null ? "" : new Date(time).toLocaleString());

const describeGap = ({ gap_start_time: start, gap_end_time: end }) =>
  start === null ? "none" : `${formatTime(start)} to ${formatTime(end) || "now"}`;

export function renderArchive(rows) {
  setText("archive", ".alert", rows[0]?.error ?? "");
  renderTable("archive", rows, () => "archive", "No archive is running.", [
    ["State", (row) => row.state],
    ["Restorable from", (row) => formatTime(row.first_restorable_time)],
    ["Restorable until", (row) => formatTime(row.last_restorable_time)],
    ["Lag", (row) => row.lag_seconds === null ? "" : formatMilliseconds(row.lag_seconds * 1000),
      "number"],
    ["Last gap", describeGap],
  ]);
}
