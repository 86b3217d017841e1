// Opens the status page in Chromium: $CHROMIUM, or chromium on PATH.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after } from "node:test";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
after(() => browser.close());

// If `status` is given, it replaces the node's own /status.
export async function openPage(url, { status, ...options } = {}) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, ...options });
  page.on("pageerror", assert.fail);
  if (status) await page.route("**/status", (route) => route.fulfill({ json: status }));
  await page.goto(url);
  await page.getByText("as seen by").waitFor();
  return page;
}

export const saveScreenshot = (page, name) => page.screenshot({ path: `target/status-page-${name}.png`, fullPage: true });
