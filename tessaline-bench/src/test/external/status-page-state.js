// Waits until the status page shows each pattern in turn, and checks that the text is on a phone's screen.
// Usage: node status-page-state.js URL SCREENSHOT_NAME PATTERN...
import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, saveScreenshot } from "./browser.js";

const PHONE_VIEWPORT = { width: 390, height: 800 };
const [url, screenshotName, ...patterns] = process.argv.slice(2);

test(`shows the state ${screenshotName}`, async () => {
  const page = await openPage(url);
  const desktopViewport = page.viewportSize();
  await page.setViewportSize(PHONE_VIEWPORT);
  for (const [index, pattern] of patterns.entries()) {
    const box = await page.getByText(new RegExp(pattern)).first().boundingBox({ timeout: 90_000 });
    assert.ok(box.x >= 0 && box.x + box.width <= PHONE_VIEWPORT.width, `${pattern} must be on screen`);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE_VIEWPORT.width);
    if (index === 0) await saveScreenshot(page, `${screenshotName}-phone`);
  }
  await page.setViewportSize(desktopViewport);
  await saveScreenshot(page, screenshotName);
});
