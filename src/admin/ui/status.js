// The status page. All text reaches the document as text nodes, never as markup.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 40000;
const ROW_LIMIT = 12;
const DRIVE_LABELS = {
  write: "writing", read: "reading", mount: "mounting or unmounting", locate: "locating or rewinding",
  waiting: "waiting for data or the catalog", idle: "idle", down: "down", failed: "faulty or offline",
};
const DRIVE_GROUPS = {
  flush: "write", unmount: "mount", rewind: "locate", wait_for_data: "waiting", wait_for_catalog: "waiting",
  faulty: "failed", offline: "failed",
};

const select = selector => document.querySelector(selector);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS(select("svg").namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(text);
  return shape;
}

function formatBytes(byteCount) {
  const exponent = Math.max(0, Math.min(6, Math.floor(Math.log10(byteCount / 0.9995) / 3)));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["", ..."kMGTPE"][exponent]}B`;
}

function formatDuration(seconds) {
  if (seconds === null) return "–";
  const [unitSeconds, name] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([unit]) => seconds >= 2 * unit) ?? [1, "s"];
  return `${Math.round(seconds / unitSeconds)} ${name}`;
}

const formatCount = count => count.toLocaleString("en");

const createLegendItem = (className, text) => createElement("span", {className}, createElement("i"), text);

// `parts` is a list of [class name, label, bytes].
function createBar(parts) {
  const segments = parts.map(([className, , byteCount]) => {
    const segment = createElement("div", {className});
    segment.style.flex = `${byteCount} 0 ${byteCount > 0 ? 2 : 0}px`;
    return segment;
  });
  const items = parts.map(([className, label, byteCount]) => createLegendItem(className, `${label} ${formatBytes(byteCount)}`));
  return [createElement("div", {className: "bar"}, ...segments), createElement("div", {className: "legend"}, ...items)];
}

function createFigures(figures) {
  return createElement("dl", {}, ...Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", {className: "note"}, emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map(cell => createElement(tag, {title: cell}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map(cells => createRow("td", cells)));
}

function renderStatus({buffer, tape, queues, reclaim, drives, nodes, alarms, now_s}) {
  select("#summary").textContent = `${nodes.alive_count} of ${nodes.total_count} nodes alive · ` +
    `${drives.busy_count} of ${drives.usable_count} usable drives busy · ${new Date(now_s * 1000).toLocaleTimeString()}`;
  select("#alarms").replaceChildren(...alarms.map(alarm => createElement("li", {}, `${alarm.source}: ${alarm.message}`)));

  select("#buffer").replaceChildren(
    ...createBar([["unevictable", "needed", buffer.unevictable_bytes],
                  ["evictable", "evictable", Math.max(0, buffer.used_bytes - buffer.unevictable_bytes)],
                  ["free", "free", buffer.capacity_bytes - buffer.used_bytes]]),
    createFigures({
      "Available to uploads": formatBytes(buffer.ingest_available_bytes), "Unarchived": formatBytes(buffer.unarchived_bytes),
      "Oldest unarchived": formatDuration(buffer.oldest_unarchived_age_s), "Pinned": formatBytes(buffer.pinned_bytes),
    }));
  select("#tape").replaceChildren(
    ...createBar([["live", "live", tape.live_bytes], ["dead", "to reclaim", tape.dead_bytes],
                  ["free", "free", tape.pools.reduce((total, pool) => total + pool.free_bytes, 0)]]),
    createFigures({
      "Oldest delete": formatDuration(reclaim.oldest_delete_age_s), "Deadline": formatDuration(reclaim.deadline_s),
      "Repacking tapes": formatCount(reclaim.repacking_tape_count), "Pending purges": formatCount(reclaim.pending_purges),
    }));
  select("#pools").replaceChildren(createTable(["Pool", "Tapes", "Scratch", "Free", "Archive jobs"], tape.pools.map(pool => [
    pool.name, formatCount(pool.tape_count), formatCount(pool.scratch_tape_count), formatBytes(pool.free_bytes),
    formatCount(pool.archive_jobs)]), "No pool."));
}

// Plots the complete intervals since the first sample of the last hour, and at least one minute.
function renderTraffic({interval_s, samples}, nowSeconds) {
  const [left, right, top, bottom] = [78, 1195, 10, 165];
  const endSeconds = Math.floor(nowSeconds / interval_s) * interval_s;
  const startSeconds = Math.min(endSeconds - 60, (samples[0]?.started_at_s ?? endSeconds) - interval_s);
  const samplesByTime = new Map(samples.map(sample => [sample.started_at_s, sample]));
  const getRates = key => Array.from({length: (endSeconds - startSeconds) / interval_s},
    (_, index) => (samplesByTime.get(startSeconds + index * interval_s)?.[key] ?? 0) / interval_s);
  const series = {ingest: getRates("ingested_bytes"), drain: getRates("drained_bytes")};
  const peakRate = Math.max(1000, ...series.ingest, ...series.drain);
  const step = 10 ** Math.floor(Math.log10(peakRate));
  const maxRate = Math.ceil(peakRate / step) * step;
  const getY = rate => bottom - (bottom - top) * rate / maxRate;
  select("#traffic").replaceChildren(
    ...[0, maxRate / 2, maxRate].flatMap(rate => [
      createShape("line", {x1: left, x2: right, y1: getY(rate), y2: getY(rate)}),
      createShape("text", {x: left - 8, y: getY(rate) + 4, "text-anchor": "end"}, `${formatBytes(rate)}/s`)]),
    createShape("text", {x: left, y: bottom + 18}, `${formatDuration(endSeconds - startSeconds)} ago`),
    createShape("text", {x: right, y: bottom + 18, "text-anchor": "end"}, "now"),
    ...Object.entries(series).map(([name, rates]) => createShape("polyline", {
      class: name, points: rates.map((rate, index) => `${left + (right - left) * index / (rates.length - 1)},${getY(rate)}`).join(" "),
    })));
  select("#traffic-legend").replaceChildren(
    createLegendItem("ingest", `ingest: acknowledged uploads, ${formatBytes(series.ingest.at(-1))}/s`),
    createLegendItem("drain", `drain: files that reached all their tapes, ${formatBytes(series.drain.at(-1))}/s`));
}

function renderDrives(drives) {
  const getGroup = drive => {
    const condition = drive.state === "up" ? drive.activity : drive.state;
    return DRIVE_GROUPS[condition] ?? condition;
  };
  const createCell = drive => createElement("span", {
    className: `drive ${getGroup(drive)}`, title: `${drive.name}: ${drive.state}, ${drive.activity} ${drive.tape}`,
  });
  select("#drives").replaceChildren(...[...new Set(drives.map(drive => drive.library))].map(library =>
    createElement("div", {className: "library"}, library,
      createElement("div", {}, ...drives.filter(drive => drive.library === library).map(createCell)))));
  select("#drive-legend").replaceChildren(...Object.entries(DRIVE_LABELS).map(([group, label]) =>
    createLegendItem(group, `${label} ${drives.filter(drive => getGroup(drive) === group).length}`)));
}

function renderQueues(rows, totals) {
  select("#queues").replaceChildren(
    createTable(["Kind", "Pool or tape", "User", "Jobs", "Size", "Oldest"], rows.map(row => [
      row.kind, row.name, row.user, formatCount(row.job_count), formatBytes(row.queued_bytes), formatDuration(row.oldest_age_s),
    ]), "Every queue is empty."),
    createElement("p", {className: "note"}, `In all: ${formatCount(totals.archive_jobs)} archive jobs (${formatBytes(totals.archive_bytes)}), ` +
      `${formatCount(totals.recall_jobs)} recalls (${formatBytes(totals.recall_bytes)})`));
}

function renderDeletes(records, nowSeconds) {
  select("#deletes").replaceChildren(createTable(["Age", "User", "Operation", "Path"], records.map(record => [
    formatDuration(Math.max(0, nowSeconds - record.deleted_at_s)), record.user, record.operation, record.path,
  ]), "Nothing has been deleted."));
}

async function callApi(name, request) {
  const response = await fetch(`/api/admin/${name}`, {
    method: request ? "POST" : "GET", body: JSON.stringify(request), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    headers: {Authorization: `Bearer ${sessionStorage.getItem("token")}`},
  });
  if (response.status === 401 || response.status === 403) sessionStorage.removeItem("token");
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail ?? body.title);
  return body;
}

async function renderPage() {
  const [status, traffic, drives, queues, deletes] = await Promise.all([
    callApi("status"), callApi("get_traffic", {}), callApi("list_drives", {}), callApi("list_queues", {limit: ROW_LIMIT}),
    callApi("list_deletes", {limit: 5})]);
  renderStatus(status);
  renderTraffic(traffic, status.now_s);
  renderDrives(drives);
  renderQueues(queues, status.queues);
  renderDeletes(deletes, status.now_s);
}

async function refreshUntilSignedOut() {
  select("#login").hidden = true;
  while (sessionStorage.getItem("token")) {
    const error = await renderPage().catch(failure => failure);
    select("#error").hidden = !error;
    select("#error").textContent = error ? `The status could not be read: ${error.message}` : "";
    select("main").classList.toggle("stale", Boolean(error));
    select("main").hidden &&= Boolean(error);
    if (sessionStorage.getItem("token")) await new Promise(resolve => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
  select("main").hidden = true;
  select("#login").hidden = false;
}

select("#login").addEventListener("submit", event => {
  event.preventDefault();
  sessionStorage.setItem("token", select("#token").value.trim());
  select("#token").value = "";
  refreshUntilSignedOut();
});

// The browser never sends the fragment; it is removed so that the token stays out of the address bar.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken) {
  sessionStorage.setItem("token", fragmentToken);
  history.replaceState(null, "", location.pathname);
}
refreshUntilSignedOut();
